# K8 (open in part): a destroyed post loses its audit log

**Found by.** A review of the documented limits.

**Symptom.** A saved decision has an audit entry only at the post that received it.

**Cause.** The audit log is a local file.

**State.** Not attempted: it needs a new replicated log. [A crash no longer loses an
entry.](bug-audit-entries-missing.md)

**Test.** `PostProcessIT.auditEntryOutlastsItsPost`, expected to fail.

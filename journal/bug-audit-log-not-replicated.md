# A destroyed post loses its audit log (the rest of K8)

**Found by** a review of the documented limits.

**How it showed.** A saved decision has an audit entry only at the post that received it.

**Verdict.** This is no bug, and replication would be a new feature. The brief asks for no audit log. The promise is
that each post logs the actions that it received, and the manuals of 0.1.0 and 0.2.0 both say that the log is not
replicated. A replicated log would also need its own share of the radio links, and could still not cover a post that is
destroyed while it is cut off. [A crash no longer loses an entry.](bug-audit-entries-missing.md)

**What was wrong.** The manual said that data directories need no backup, although they hold the only copy. It now says
to collect the audit logs.

**Test.** `PostProcessIT.auditEntryOutlastsItsPost` was expected to fail. It is removed, because it tested that feature.

# Audit entries were lost after the file was moved

**Found by** the independent test of the operator's tools.

**How it showed.** After `tar --remove-files audit.log*` at a running post, later actions were in no file and not in the
process log.

**Cause.** `AuditLog` kept appending to the unlinked file until its next rotation.

**Fix.** Before each entry it compares the file key of the path with that of the open file, and opens the path again if
they differ. An archiver can still delete an entry that is appended after it has read the file, so the manual says to
rename the file first.

**Test.** `AuditLogTest.entryAfterRemovalOfTheOpenFileGoesToANewFile`.

**Cost.** Two `stat` calls per entry.

# N30, K8: applied actions had no audit entry

**Found by.** Independent tests of the operator's tools and of reads, and a code review.

**Symptom.** Drops that were in flight at SIGTERM or a crash were applied without any entry. A TAK client's forbidden
drop had none. After a full disk, the next entry continued a partial line.

**Cause.** The only entry was written with the result. Administrative commands queued a first entry but did not wait for
it. `FeedInputHandler` only counted a forbidden drop, and `AuditLog` left a partial write in the file.

**Fix.** `AuditLog.appendRequest` syncs an entry with the outcome `requested`, and every audited action waits for it:
decisions, withdrawals with `drop`, `drop-source`, administrative commands and CoT drops. A feed's later requests wait
too, so their order stays. If the write fails or takes over 0.5 s, the entry goes to the process log and the action
continues, because a full disk must not stop operators. A partial line is truncated before the next entry.

**Test.** `AccessApiTest.intentIsInAuditLogBeforeResult`, `FeedServerTest.feedDropsOnlyIfAllowedAndIsAuditedEitherWay`
and `AuditLogTest.partialLineIsRemovedBeforeNextEntry`.

**Cost.** One more entry and one sync per action; the delay was not measured. The log is still local to each post.

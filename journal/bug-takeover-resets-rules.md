# A takeover reset the memory of the track rules (K21)

**Found by** the review of known bugs, and reproduced by an independent test.

**How it showed.** After a takeover, the third report that agreed on a distant position was still `implausible`. By the
code, the timeout of a contradicted value also began again.

**Cause.** Both were only in the owner's memory.

**Fix.** [Support times](bug-unsupported-identity.md) are stored with the track. `RelocationWitness` sends each
implausible position to the standby, which continues the count.

**Options.** Storing the count with the track would make a version for a refused report, and send it to every post.

**What remains.** A post sends at most 20 such positions per second, and a new standby lacks the earlier ones, so a
relocation can then take two more reports.

**The flood count.** Each takeover let a flooding source create another 100,000 tracks. A new owner now counts every
track whose version can be its first. After tombstones were collected that includes some that have had two reports, so a
source with over 100,000 tracks can need two reports per new track until its others are reported again.
`TrackQuotaTest` shows it.

**Test.** `RelocationTakeoverTest`, `IdentitySupportTest.timeoutRunsWithoutAConflictAndAcrossTakeovers`.

**Cost.** One new message type.

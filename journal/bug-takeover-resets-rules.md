# A takeover reset the memory of the track rules (K21)

**Found by** the review of known bugs, and reproduced by an independent test.

**How it showed.** After a takeover, the third report that agreed on a distant position was still `implausible`. By the
code, the timeout of a contradicted value also began again.

**Cause.** Both were only in the owner's memory.

**Fix.** [Support times](bug-unsupported-identity.md) are stored with the track. `RelocationWitness` sends each
implausible position to the standby, which continues the count.

**Options.** Storing the count with the track would make a version for a refused report, and send it to every post.

**What remains.** A post sends at most 20 such positions per second, and a new standby lacks the earlier ones, so a
relocation can then take two more reports. The count of a source's unconfirmed tracks was not changed.

**Test.** `RelocationTakeoverTest`, `IdentitySupportTest.timeoutRunsWithoutAConflictAndAcrossTakeovers`.

**Cost.** One new message type.

# A post could not join over a backup bearer

CO2, found by the independent test of the core of 0.4.0, and the retirement notices of R32, which the design had noted. Fixed.

**How it showed.** A radio post that shared only the others' backup network stayed `recovering`, and advised `admin restore`.

**Cause.** Backup paths had their own dispatch, which discarded control messages, so the roster could not be fetched.

**Fix.** All paths share one dispatch. The roster is requested on the path on which the peer was last heard. Profiles use a backup path for a peer that was never heard on the first, and a retired post gets its notice on any path.
A post that missed an `add-post` still learns of the new post only over first bearers, or from another member.

**Tests.** `BackupPathsTest.rosterAndProfileArriveOverABackupPath` and `retiredPostLearnsOfItsRetirementOverABackupPath`.

**Cost.** None. 0.4.0 discards these messages.

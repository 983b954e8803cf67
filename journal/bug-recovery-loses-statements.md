# OP1, OP4, R77: a recovery discarded saved statements that a post still held

**Found by** the independent test of the operator's tools.

**How it showed.**

- OP1: after `force-recover`, a returning post lost its emergency, cancellation, name and affiliation if the track had a later position.
- OP4: `admin restore` on five healthy posts lost the second sensors' statements.
- R77: four posts started from old images, and the fifth returned with its current disk. Its 20 emergencies were lost.

**Cause.** Each path had its own test for "the new generation lacks this", and each compared less than the facts.

- `ShownPicture` looked at positions and decisions.
- `ReplicaMerge` compared watermarks, although only logs have hidden facts.
- `LostUpdateResubmitter` ignored hidden facts without an effect, and every log after a recovery from disks. Its queue was only in
  memory, and a second recovery replaced it.

**Fix.** Whatever a log or a replica held goes into one queue, unless the new generation [is known to continue it](recovery-queue.md).
The queue is stored before the record that replaces its origin, and a state leaves it once the owner has joined it. A running post
keeps showing its own state until then. After a fence, members that are not ahead still send their hidden facts.

**What failed.** At first, every log that had taken no part in a recovery from disks was resubmitted. That brought back the unsaved end
of a deposed owner's log, which `DiscardedUpdateTest` forbids. The grant now records the position of the resumed log.

After a restore of five real posts with 40,000 tracks of two sensors, the members at first resubmitted all their hidden facts at once. Nothing was lost, but no
probe report was saved for 36 s, on a machine with a load of 280 on 32 cores. A post now has at most 200 such requests pending. In one later run of that case, at a load of 100, the longest gap was 7.0 s.

**What cannot be fixed in R77.** Take a power loss at time T, and a cluster that ran on and then got images of time T on every
surviving disk. The bytes are the same, the first must resume, and the second lacks updates. `resumed_from_disks` names T, and
`CopiedDisksTest.startFromDisksNamesTheLastSavedTime` runs both. Waiting for the third member, or distrusting a read-only bundle, would stop
every ordinary start, and would save nothing that the return of a current disk does not.

**Test.** `RecoveryPropertyTest` has five kinds of recovery, six kinds of statement, and crashes of the holder while it resubmits.
All 20 cases failed before. `-Drecovery.seeds=N` runs more.

**Cost.** One record type and two fields of a grant, all from cluster version 8. Under version 7 the queue is not stored, and a log is not
resubmitted after old images. After a restore, each member resubmits its tracks with hidden facts once.

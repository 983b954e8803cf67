# With one full disk of three, the restart of another post stops all saving (fixed in 0.4.0)

**Found by** an independent test of the operator's tools.

**How it showed.** One of three voters had a full disk, and a second was restarted. It stayed `recovering`, and no report
was saved until space was freed. Its alarm gave no cause, the runbook pointed to unreachable posts, and
`TrackpictureQuorumAtRisk` had not warned.

**Cause.** A start needs answers from `N - quorum + 1` other voters, here both. Each first syncs the new incarnation, which
fences the votes of the earlier run. A full disk cannot, so the post does not become active. The third post alone is
neither a pair nor a quorum.

**Rejected.** These ways to continue give up a quorum or a sync.

- One answer is too few. The stalled and the restarted voter can have decided an epoch without the third. If the restarted
  one has an old disk, which it cannot always tell, it would decide that epoch again with the third.
- The stalled voter cannot vote from memory, because it would forget that vote in a crash.
- It could answer the starting post from memory. The fence would then be on fewer disks. With two such answers among five
  voters, it is on two, and a later start from four disks, one of them stale, can miss it.
- That answer could count only if the synced answers and the starting post are a quorum. No counterexample is known, but
  it changes the start's safety argument.

**Attempt.** `experiments/preallocated-incarnations.patch` keeps the sync. A stalled, active voter overwrites the incarnation
numbers in two preallocated files, one after the other, and answers once both are synced and if its roster is durable.
The restarted post then became active, but still nothing was saved: the stalled post was the standby, it could be replaced
only by a post that had caught up, and catching up needs the standby's confirmation. The patch therefore also lets a post
that is catching up replace a stalled partner. With both changes `StalledVoterTest` and `FullDiskStartTest` pass.

**Why it is not applied.**

- The answer contains votes, decisions and a disk identity that the log has not synced. Today a voter answers only with
  durable state, and `model/grants.pml` has no voter that differs from its disk.
- The synced position does not cover the two files. Old copies of them, restored in place beside an unchanged log, would
  lose the fence without being detected as a rollback.
- The replacement rule applies to every stalled disk, and the simulator's random faults were not run with it.

**What changed.** `recovering` and `pair_unreachable` name the reachable posts with stalled disks.
`trackpicture_reachable_voters` omits them, so `TrackpictureQuorumAtRisk` fires before the restart. That alert now also
fires below the quorum unless the post is `cut_off`. The runbook gives the remedy, which is to free space.

**Tests.** `StalledVoterTest.twoWritableDisksSaveAfterTheRestart` is expected to fail. The other test of that class,
`AlarmMonitorTest.alarmNamesStalledDisks` and `TrackApiTest.voterMetricOmitsStalledDisks` cover the diagnosis and the remedy.

## Fix in 0.4.0

While its log is stalled, a voter syncs a snapshot of its whole state to one of two preallocated files before it answers. That
removes the attempt's objections. Every answer is durable, as the model assumes. A snapshot is valid only beside the log
that it was written for, and only if that log lacks its mark. Random faults now include full disks.

A post that starts with a full disk votes too, but takes no role. A disk that blocks, or a file system that copies on write, still
cannot vote. The patch is deleted. The tests are `StalledVoterTest` and `VoterFilesTest`.

# Does a power loss at several members lose a saved update?

**Question.** Promise 1 rests on each member's sync. A killed process keeps its page cache, so tests on one machine cannot show a missing
sync, and the simulator only models the disk. Only separate machines that really drop unsynced writes can answer it. Five posts and a client are enough.

**Method.** Five virtual machines with one core each, 20 ms of added delay and disks capped at 200 operations a second, so that a sync takes
about 50 ms. A power loss kills the post and drops the writes that were not synced. Ten writers on a sixth machine submitted about 150 reports a
second. Each id was reported once, so that no later report could hide a lost one. After each restart, every post had to show every report
that had been answered `saved`, with its time and at least its version. The build was `b0f737aa`.

| Fault, under load | Runs | Saved reports | Lost |
| --- | --- | --- | --- |
| Two posts lose power 0.5 s apart, and the others go on | 1 | 3,556 | 0 |
| All five lose power within 0.6 s | 3 | 6,032 | 0 |
| All five stop cleanly, start, and then lose power | 1 | 3,312 | 0 |
| Control: the same, with `fsync` and `fdatasync` replaced by functions that do nothing | 1 | 2,456 | All, and the earlier ones that were checked |

**Answer.** No saved update was lost. The control shows that the check can fail: the checkpoint of the restart was empty on disk, and had
replaced the earlier log. The posts set that state aside, served nothing, and asked for `admin restore`.

**Repetition at `3d27b36f`.** The machines had two cores, and 25 writers saved about 85 reports a second. One of them used the outbox, whose entries one disk confirms.
Two posts lost power together twice. All five did so twice, after which only four started at first, so that some shards resumed from two disks. None of 13,570 saved reports and 898 outbox entries
was lost. The control again served nothing and asked for `admin restore`. The client is `record/power_loss_client.py` of [the patch](../experiments/promise-check.patch).

**Not covered.** Torn writes inside a block, and disks that acknowledge a sync which they have not done.

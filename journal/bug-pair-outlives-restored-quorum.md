# A pair that outlived a restore of the quorum does not resume from its disks (fixed in 0.4.0)

**Found by** the project's own records, as a lead. The simulator reproduces it; it was not tried on real posts.

**How it showed.** The three voters of six posts started from old copies, while a pair of non-voters kept saving. After
a later power loss of all posts, that pair's shard stopped. `force-recover` resumed it without loss.

**Cause.** The voters mark every grant of that time, because they can have forgotten a later one. A marked grant allows
no recovery from disks, and only the shard's next epoch ends the mark.

**Why it is open.** The voters could remove the mark while both members run, or ask the owner for a new epoch. But a pair
also keeps running when it is cut off and a forced recovery replaces it. If the voters have forgotten that recovery, one
from the pair's disks would use its generation again, and versions would get second values. `force-recover` skips
generations. Both ways trade that safety for availability, so neither was built.

**Test.** `RolledBackQuorumTest.pairThatOutlivedARestoreOfTheQuorumResumesFromItsDisks` is expected to fail.

## Fix in 0.4.0

A rolled-back quorum no longer starts. `admin restore` starts [a new history](history-id.md) with a new era, and grants every
shard again from the logs of all reachable posts, the running pair's included. No grant is marked any more, and the test passes.

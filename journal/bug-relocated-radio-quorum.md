# Posts that had relocated to radios could not continue without the fast posts

Found by an independent test of the core.

**How it showed.** Three of five posts had relocated to 256 kbit/s. When the two fast posts were cut off, the three were a quorum, but
20 of 26 shards had no member among them and refused every report.

**Cause.** The plan gives each fast owner a radio as its standby where the radios are a quorum. It counted the rates in the roster,
which a relocation does not change.

**Fix.** It also counts the announced rates, once those have made the radios a quorum for 30 s. The wait keeps a short fall of several
links from moving standbys onto them.

**Test.** `RadioPartitionTest.postsThatHaveRelocatedToRadiosContinueWithoutTheFastPosts`.

**Cost.** Such a cluster now saves through radios, as one with the same rates in its roster does.

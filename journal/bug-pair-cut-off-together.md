# An owner and its standby that are cut off together keep their shard

K35. Found by the project's own fault tests. An independent check of a record reproduced it. Fixed in 0.4.0.

**How it shows.** For the whole outage, the other posts refuse the shard's reports, and its tracks age.

**Cause.** An update is saved once those two posts have it. The others cannot know what the pair saved last, so a takeover could
roll back a saved update.

**Attempts.** None can keep both promises while two copies make an update saved. `failure_domain` keeps posts that fail together
out of one pair, and `admin force-recover` continues without the pair.

**Test.** `StallLimitTest.pairIsCutOffTogether`, an expected failure.

**Why no takeover is safe.** The majority cannot tell two runs apart. In one, the pair saves an update and answers its own client just
before the cut; in the other, it does not. A new owner would continue from the same state in both, and so roll that update back in the
first. A lease ends only the saving after the cut. Only a copy at a quorum before `saved` would close the gap. The brief defines `saved` by
one standby, promises the 5 s for one silent post, and requires the refusal.

## Fix in 0.4.0

The third member of a [replica group](replica-groups.md) holds every saved update, and takes over: 2.0 s on satellite links
(`StallLimitTest.ownerAndFirstStandbyAreCutOffTogether`). A whole group that is cut off still keeps its shard.

# An owner and its standby that are cut off together keep their shard

K35. Found by the project's own fault tests. An independent check of a record reproduced it. Open.

**How it shows.** For the whole outage, the other posts refuse the shard's reports, and its tracks age.

**Cause.** An update is saved once those two posts have it. The others cannot know what the pair saved last, so a takeover could
roll back a saved update.

**Attempts.** None can keep both promises while two copies make an update saved. `failure_domain` keeps posts that fail together
out of one pair, and `admin force-recover` continues without the pair.

**Test.** `StallLimitTest.pairIsCutOffTogether`, an expected failure.

# A link that falls to a radio's rate stalls shards and delays the picture

K49 and K62. Found by the project's own fault tests. An independent check of a record reproduced both. Open.

**How it shows.** After a fall from 10 Mbit/s to 256 kbit/s, the post's shards stall for 5.7 to 7 s, and its picture is about 10 s
behind, or up to 20 s with 60,000 tracks.

**Cause.** Peers send at the old rate until they learn of the fall, about 3 s later. Most datagrams are lost meanwhile. Only then
do the takeovers and the compacted stream start.

**Attempts.** None in this version.

**The picture's timeline.** Between geostationary posts, the post detects the fall after 2.5 s. The new session and the seeding take two
more round trips, so the first states arrive at 5 s, and the backlog takes until 8.5 s. Even an immediate detection would leave those
2.4 s. `lag_ms` states the delay throughout.

**Test.** `linkFallsToTheRateOfARadio` in `StallLimitTest` (6.3 to 6.6 s) and in `LagLimitTest` (8.0 s) are expected failures.

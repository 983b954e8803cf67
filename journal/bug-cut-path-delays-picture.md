# A cut path or a change of addresses delays the picture

K66 and K55. Found by the project's own fault tests. An independent check of a record reproduced K66. Open.

**How it shows.** One cut path delays updates by up to 2.5 s, and reports that are on their way end `unknown`. Two posts that
change their addresses at once also cause needless takeovers.

**Cause.** A bypass starts only after a timeout, and then needs round trips through a third post. The pair's timeout is shorter
than that.

**Why it stays.** With a one-way delay of 0.6 s, the silence, the second subscription and its answer take 1.8 s. Detection and batching
would have 0.2 s, which is less than two heartbeats. Only a permanent second subscription would meet that, at twice the traffic. Two
posts that move also receive nothing for 0.9 s, and a retransmission then gives 0.9 + 3 × 0.6 = 2.7 s. A trace shows three needless
takeovers on top of that. No change was tried. `lag_ms` states the delay.

**Test.** `LagLimitTest.pathWithALongDelayIsCut` (2.05 to 2.26 s with four seeds) and `twoPostsWithALongDelayChangeAddresses` (3.5
to 4.9 s) are expected failures, both at a round trip of 1.2 s.

# A busy radio shows updates later than 2 s

K58, K61 and K64. Found by the project's own fault tests. Open.

**How it shows.** Under `field`, a radio's saved-to-shown p99 is 9.6 s, and 0.93 s for its watched tracks. In `resync-storm` it is
6.0 s for both. `brigade` has a p99 of 1.4 s and a maximum of 2.35 s.

**Cause.** 20,000 updates a second leave at most 12.8 bits for each on 256 kbit/s, headers included. Beyond that the stream
compacts, and a track waits for the next pass. One lost datagram also holds up the ordered stream for about 0.5 s. The share of
the cold start in `field` was not measured.

**Attempts.** Lanes and repairs were built earlier and rejected (`experiments/radio-loss/`). None in this version.

**Test.** `LagLimitTest.busyRadioLosesDatagrams`, an expected failure (2.1 and 2.6 s at 12,000 reports a second). The late watched
tracks of `resync-storm` were not reproduced: in `watchedTrackIsCurrentAfterAnOutageOfARadio`, which is much smaller, one takes
0.4 s.

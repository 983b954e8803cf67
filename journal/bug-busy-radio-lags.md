# A busy radio shows updates later than 2 s

K58, K61 and K64. Found by the project's own fault tests. Open.

**How it shows.** Under `field`, a radio's saved-to-shown p99 is 9.6 s, and 0.93 s for its watched tracks. In `resync-storm` it is
6.0 s for both. `brigade` has a p99 of 1.4 s and a maximum of 2.35 s.

**Cause.** 20,000 updates a second leave at most 12.8 bits for each on 256 kbit/s, headers included. Beyond that the stream
compacts, and a track waits for the next pass. One lost datagram also holds up the ordered stream for about 0.5 s. The share of
the cold start in `field` was not measured.

**Fixed in part.** With a round trip of 0.84 s, an update took 1.1 s, and 2.1 s after one lost datagram. A stream above half of the
link got no repairs. From a round trip of 0.5 s it now gets them from the idle capacity. With [the right
rate](bug-delay-halves-radio-rate.md), the lag was 1.3 to 1.9 s with eight seeds, against 2.1
to 3.5 s without these repairs. After later changes one seed has 2.2 s again, so the repairs do not restore every loss.
Only fast posts send them: between radios they lengthened a takeover to 5.05 s in `DegradedLinksTest.twentyFourRadiosAloneCarryLoadAndTakeOver`.

[Previews](radio-previews.md) now hide a single loss on the reference links. After a fault, [overdue changes are deferred](radio-deferral.md), and that entry has the newest figures.

R37 and R57: [the change of relay](time-relay.md) now takes less of the link, and [a partition](retained-stream.md) no longer costs the dictionary. The run
of R57 was not traced again.

The 20 s of `double-loss` were those of a radio that [had lost every mirror](bug-radio-loses-every-mirror.md). The p99 is now 2.8 to 6.5 s in five runs, and 23 s in a sixth.

**Still open.** A full link has no room for repairs, and drains the backlog of a relay's loss slowly. Lanes, and repairs that displace
data, were built earlier and rejected (`experiments/radio-loss/`). `lag_ms` states the delay.

**Test.** `LagLimitTest.relayOfABusyRadioIsLost` is an expected failure. It had 2.8 to 2.9 s in its last measurement, against about 2.1 s for the silence, the backup's
request and the first sweep on its geostationary links. `busyRadioLosesDatagrams` passes with [longer repair windows](radio-room.md), which also
records what shortened the first load.
The late watched tracks of `resync-storm` were not reproduced:
in `watchedTrackIsCurrentAfterAnOutageOfARadio`, which is much smaller, one takes 0.4 s.

# A relay that only sent froze its radio's picture

N63, K63 and K59. Found by the project's own fault tests and by an independent check of a record.

**How it showed.** A relay that sent but received nothing froze the radio's picture for 5 to 8 s.

**Cause.** The backup continued the stream only if the radio and the backup both missed the relay. A relay that was still heard had
to be suspected first, and was left only after a further `REPLACEMENT_DELAY_MILLIS`.

**Fix.** A post that receives nothing at all tells each peer so as soon as that peer is overdue. The radio and the backup treat this
report like silence. Both must still agree, so one cut path changes no relay sooner than before.

**Test.** `LagLimitTest.relayOnlySends`. The lag was 6.0 to 6.1 s, and is now 1.2 to 1.3 s with six seeds, as after a crash of the relay.

**Limit.** A failover still stops the frames for about 0.85 s, and a link that is already full drains that backlog slowly. That is
part of [the lag of a full radio link](bug-busy-radio-lags.md).

**Still open on real posts.** At `eccd221`, one run of N63's script on four cores showed 2 of 32,685 updates at radios,
and 4 at satellite posts, later than 2 s; the worst at a radio took 2,695 ms. The cause is not examined, and no test
shows it.

# The failure of a relay puts its radio more than 2 s behind

N63, K63 and K59. Found by the project's own fault tests. An independent check of a record found the case of a relay that only
sends. Open.

**How it shows.** A lost relay puts a busy radio 3.5 to 4.4 s behind. A relay that sends but receives nothing freezes the radio's
picture for 5 to 8 s. `lag_ms` states that.

**Cause.** After a loss, frames stop for 0.85 s, and a full link drains that backlog slowly. A relay that is still heard is left
only after its suspicion and a further `REPLACEMENT_DELAY_MILLIS`.

**Attempts.** None in this version.

**Test.** `LagLimitTest.relayFails`, an expected failure. A relay that only sends gives 6.0 to 6.1 s with four seeds. A lost one gives
2.1 s at 12,000 reports a second, which [a lossy link alone](bug-busy-radio-lags.md) gives too, and 1.9 s at 6,000.

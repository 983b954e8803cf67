# A fast post whose link could not carry the logs fell ever further behind

N61. Found by the independent test of dissemination.

**How it showed.** A post at 1,100 kbit/s kept replaying every version, and was 20 s behind after a minute.

**Cause.** `LogRates` assumed 20 bits for each update. Fine precision or changing labels take far more.

**Fix.** A post that is 10 s behind also compares the received bytes, divided by the as-of time that they cover, with its link. Above
80% it changes to compacted streams. It returns when the updates would fit at that measured size, or tries again after ten minutes.

**Test.** `LagLimitTest.fastLinkCannotCarryTheLogs`: 30 s after the start of the load, the lag was 11.0 s and is now 1.5 s.

**That fix was incomplete.** Its test passed only by its seed. Tracing it at 1,000 and 1,100 kbit/s showed a lag that still grew by a
second each second, for four reasons.

- Draining a queue lowered the estimate to 85%, which is below 1,000 kbit/s. The post became a radio and reset its sessions, nine times
  in 90 s. A link that delivers 90% of its configured rate now stays fast.
- A source on a full link sent no as-of times, so the follower could not measure the logs. It now sends them with its entries.
- The measurement needs 5 s of as-of time, which a starved shard never reaches. A post now also changes if its lag is over 2 s and grows
  for 3 s while entries take 60% of its link. It does not return while it is behind, for up to ten minutes.
- Forwarders kept sending entries after the change, and their queue left the stream no room. They now skip their streams' subscribers.

**Tests.** `fullLinkNearTheRateOfARadioStaysFastAndCompactsWithinTenSeconds` and `forwardedEntriesDoNotStarveTheStreamOfANarrowLink` in
`LagLimitTest`.

**Still open.** At 1,100 kbit/s the lag peaks at 7 to 9 s, and again at each new try. At 1,000 kbit/s it peaks at 16 to 20 s, and then
stays between 1 and 5 s. That post is also the standby of a log of 640 kbit/s, because placement counts updates and not their size.
`LagLimitTest.narrowLinkCompactsInTime` is an expected failure.

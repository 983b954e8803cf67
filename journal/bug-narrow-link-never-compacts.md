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

**Earlier detection.** A post waited for its lag because a first load also fills a link, and compaction does not shorten that. A shard's rate
now counts as lasting once it has had two updates per track, over at least 0.5 s of as-of time. If the lasting rates exceed 80% of the link in two
successive windows, the post changes at once. With one window, the backlog of a takeover could have passed for a rate. At 1,100 kbit/s, a second
standby's peak lag fell from 13.4 s (seed 1; up to 16.8 s in others) to 6.0 to 6.4 s. With one standby it is 4.7 to 7.1 s. At 1,000 kbit/s it is
4.8 to 15.9 s.

**One rule less.** A post now changes if repeated updates fill a narrow link for a second, counting the duplicates of its own fetches, or if its lag grows for
3 s on a full link. The rule for a lag of 10 s is gone: on 96 machines it sent two posts that only lacked processor time to streams, from which they never recovered.
A post announces its change, so owners stop sending at once, and it stays on streams for at least 10 s, because it had returned within 2 s and fallen 18 s behind.
Over seeds 1 to 3, with one and two standbys, the peak lag is 4.0 to 5.6 s at 1,100 kbit/s, and 2.1 to 7.1 s at 1,000 kbit/s.

**Still open.** The decision takes 2 to 5.5 s: on the full link the commits are late too, so the post applies too few updates to tell the rate from a first load.
The subscription then waits a round trip in case the link is falling to a radio's rate, and appends that were queued for the post fill its link for up to 3 s.
`LagLimitTest.narrowLinkCompactsInTime` is an expected failure.
It has 5.7 s with seed 1 after [the work on a radio's link](time-radio-link.md), which did not touch this decision.

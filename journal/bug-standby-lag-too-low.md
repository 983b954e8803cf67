# K16: a replaced standby's lag was up to 0.9 s too low

- **Found by:** the guarantees stated it as a limit. An independent check of recorded requests saw at most 267 ms.
- **Symptom:** A standby that missed the decision which replaced it counted its shard as current for up to 0.9 s more.
- **Cause:** Its owner's last confirmation was valid for that time into the future.
- **Fix:** A confirmation now counts only up to the owner's last datagram, less that datagram's time in queues. An owner
  that stops or proposes marks all its datagrams to that standby until its earlier answers have expired, and marked
  datagrams do not count. A message would not do, because it can be lost while heartbeats arrive. If the standby is
  further from the owner than a quorum is, it also subtracts the difference.
- **Rejected:** Counting only up to the last answer adds a one-way delay and 0.4 s to every post's stated lag. A lease
  would delay planned moves.
- **Cost:** A healthy post's stated lag rises by up to one heartbeat interval (75 ms, or 100 ms with a radio). For 2.2 s
  after a move, the pair's other shards advance only with the answers, every 0.4 s. One bit of the datagram header.
- **Forced recovery:** `force-recover` needs no word from the owner, so a pair that is cut off stops counting as current
  only when it loses contact with the quorum. In simulator seed 1579, radios recovered a shard 0.8 s before that. The
  recovery now waits until the owner has been lost for 5 s, which delays only a command within that time.
  `StandbyLagTest.forcedRecoveryStartsOnlyOnceACutOffPairCountsItsLag` failed before. The wait is no lease: a cut-off
  group whose timeouts have grown under heavy loss can still notice its loss later. That was not reproduced.
- **Tests:** `StandbyLagTest.replacedStandbyStatesNoLessLagThanTheAgeOfAnUpdateThatItLacks` failed before. The test of an
  isolated standby required 5.2 to 5.5 s after 6 s of isolation, which included the error. It now requires 5.7 to 6 s.

# K6: a wrong majority of clocks expired every track

- **Found by:** the guarantees stated it as a limit, and an independent test of reads reproduced it.
- **Symptom:** Two of three clocks were one hour ahead for 25 s. Every track was dropped for good.
- **Cause:** Expiry, the collection of tombstones and the merge of a recovery all trusted cluster time at once.
- **Fix:** They use `ExpiryTime`: cluster time without the forward steps that are more recent than the state's lifetime.
  A process that starts after a step learns of it from its neighbours. A post expires nothing until other clocks have
  confirmed its own.
- **Second attempt:** An independent test of the fix expired tracks with two fast clocks of five, which started first after
  a power loss. A median now counts as confirmed only once its post can vote, and expiry follows a pending backward step
  at once (`fastMinorityThatStartsFirstExpiresNothing`).
- **Rejected:** Keeping the old time while any clock agrees with it. One wrong clock could then hold a cluster at a
  wrong time, and two groups that had started apart would never agree.
- **Remains:** While most clocks are wrong, current reports are refused, and a report that a wrong clock has dated ahead
  supersedes true ones until that time. If most of the posts that end a total outage have clocks ahead, they expire tracks: no post can tell
  that from a long power loss.
- **Tests:** `WrongClocksTest.stepOfClusterTimeExpiresNoTrackEarly` and `lastingStepExpiresTracksAfterTheirLifetime`.
- **Cost:** After a forward step, also one that corrects a slow majority, a track can stay for up to one more lifetime.
  It is marked stale.

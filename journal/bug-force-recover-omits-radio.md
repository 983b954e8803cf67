# `force-recover` did not wait for a radio

- **Found by:** an independent test of the operator's tools, during the work on 0.3.0.
- **Symptom:** A radio had the only copy of 60,000 tracks. The command succeeded with about half of them, and the radio
  needed 4.5 min to submit the rest.
- **Cause:** `ReplicaMerge` stopped waiting after 9 s, and two empty disks were a quorum. The radio needed about 16 s.
- **Fix:** A forced recovery waits up to 3 min for every reachable post, and repeats a query that a session reset has
  discarded. The command waits for the shards if the post ends the request first.
- **Tests:** `RestorationTest.forcedRecoveryWaitsForARadioThatHoldsTheOnlyCopy`.
- **Cost:** The shards stay stopped until the slowest reachable post has answered. The HTTP request still ends after 14
  s with 409, while the recovery continues.

# K16: a replaced standby's lag can be 0.9 s too low

- **Found by:** the guarantees state it as a limit. An independent check of recorded requests saw at most 267 ms.
- **Symptom:** A standby that misses the decision which replaces it counts its shard as current for up to 0.9 s more.
- **Cause:** Its owner's last confirmation stays valid for that time.
- **Still open:** An exact figure would count only up to the last confirmation. That would add a round trip and the 0.4
  s between queries to the stated lag of every healthy post, which inherits the standby's as-of time. This was not
  tried.
- **Tests:** `StandbyLagTest.replacedStandbyStatesNoLessLagThanTheAgeOfAnUpdateThatItLacks` is expected to fail.

# K16: a replaced standby's lag can be 0.9 s too low

- **Found by:** the guarantees state it as a limit. An independent check of recorded requests saw at most 267 ms.
- **Symptom:** A standby that misses the decision which replaces it counts its shard as current for up to 0.9 s more.
- **Cause:** Its owner's last confirmation stays valid for that time.
- **Fix:** A confirmation now ends 0.5 s after its owner was last heard. Before, the error of an isolated standby depended
  on the phase of its queries, and reached 918 ms in the simulator.
- **Still open:** A standby that still hears its owner keeps the error.
  An exact figure would count only up to the last confirmation. That would add a round trip and the 0.4
  s between queries to the stated lag of every healthy post, which inherits the standby's as-of time. This was not
  tried.
- **Tests:** `StandbyLagTest.replacedStandbyStatesNoLessLagThanTheAgeOfAnUpdateThatItLacks` is expected to fail.

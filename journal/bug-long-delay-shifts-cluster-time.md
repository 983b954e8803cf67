# A delay of seconds made a post's cluster time and stated lag wrong

- **Found by:** the simulator's `LagIsReported`, once [it was strict](bug-lag-checks-too-lenient.md).
- **Symptom:** After a link's delay rose to 3 s, its post's cluster time was 1.5 s behind, and its stated lag 1.1 s too low.
- **Cause:** A peer's clock is corrected by half of the round trip. The estimate of that is smoothed and limited to 4 s, but the
  path had over 6 s.
- **Fix:** A post reads no clock over a path whose newest round trip exceeds 3 s, unless its own backlog explains that. It keeps its
  cluster time as if it were cut off. A first attempt used the smoothed round trip, which rises too late, and also lost the readings
  during a backlog.
- **Test:** `LivenessTest` with `LONG_DELAY`, seeds 8, 28, 68 and 78.

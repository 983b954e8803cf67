# A link fault moves a post's cluster time back, and its stated lag is too low

- **Status:** open.
- **Found by:** sweeps of the simulator (`LagIsReported`, seeds 23501 and 23515, and liveness seed 8686).
- **Symptom:** A post stated a lag that was 263 to 280 ms too low, where 250 ms are allowed. Its cluster time was 0.3 s behind after 20 s
  in which it could only send, 0.3 s on an impaired link, and 1.3 s after a one-way isolation, although every wall clock was right.
- **Cause:** As-of times travel in cluster time, so the lag has its error. A post reads a peer's clock from a status and estimates the
  status's delay. After these faults the estimates were too low for most peers at once, and outvoted the post's own clock. Which
  term of the estimate is wrong in each case was not established.
- **Tried:** The fix for [a pause](bug-pause-moves-cluster-time-back.md) does not help, because no local pause bounds the error. The
  estimates also drive the congestion control, and were left unchanged.
- **Test:** `WrongClocksTest.oneWayOutageDoesNotMoveClusterTimeBack`, which is expected to fail.

# A link fault moved a post's cluster time back, and its stated lag was too low

- **Found by:** sweeps of the simulator (`LagIsReported`, seeds 23501 and 23515, and liveness seed 8686).
- **Symptom:** Cluster time was 0.3 s behind after 20 s in which a post could only send, and 1.3 s behind after a one-way
  isolation, although every wall clock was right. The stated lag had the same error.
- **Cause:** The delay of a peer's status was the sum of two estimates of the congestion control, the base round trip and the
  queueing delay. They come from different datagrams and from baselines that a fault resets. They were then too low for most peers
  at once, and outvoted the post's own clock.
- **Fix:** `PeerClocks` no longer uses the congestion control. Each acknowledgement is an exchange that bounds the offset between the two
  *monotonic* clocks by its own round trip. The exchange with the shortest round trip is kept until a later one contradicts it. That
  offset and the timestamp in a datagram's header give the delay of every status, wherever it waited.
- **Rejected:** A prototype applied the filter to the wall clocks, beside the old estimate. It needed a status and an acknowledgement in one
  datagram, and missed a step of a wall clock that was smaller than half a round trip. Monotonic clocks do not step.
- **Deleted:** The limit of 3 s on the round trip, the rule that a waiting status only advances a reading, and the memory of long
  pauses. One rule remains of them: while the best exchange followed a pause or took over 1.5 s, a difference that it can explain
  counts as none.
- **Test:** `WrongClocksTest.oneWayOutageDoesNotMoveClusterTimeBack`.

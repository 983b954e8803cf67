# After a suspension, a post's cluster time was wrong by a link's delay

**Found by** seeds 40716 and 41119 of the simulator, at `0de30137`.

**How it showed.** 16 s after its machine had been suspended, a post on a satellite link reported a lag of 49 ms while it had lacked a
version for 316 ms.

**Cause.** The monotonic clock stops during a suspension, so the echo of an earlier timestamp gives a negative round trip. That counted as 0,
which put the peer's clock 300 ms back. As the shortest exchange, it was then kept for up to ten minutes.

**Fix.** Such an exchange takes the previous one's round trip.

**Test.** `PeerClocksTest`.

**Cost.** None.

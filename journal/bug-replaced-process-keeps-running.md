# OP7: a replaced process kept running if its peers had restarted

**Found by** the independent test of the operator's tools.

**How it showed.** The earlier process of a replaced post served its old picture as `cut_off`, and did not exit.

**Cause.** It kept sending with a key that the peers had lost. A peer answers such a packet only while it hears nothing of that post, and it heard the replacement.

**Fix.** A post starts a handshake once its packets have been unanswered for 5 s. Letting the peer answer would let anyone who replays a packet cause handshakes.

**Test.** `UdpTransportTest.earlierProcessReachesARestartedPeerThatHearsItsReplacement`.

**Cost.** One repeated initiation every 5 s for each silent peer.

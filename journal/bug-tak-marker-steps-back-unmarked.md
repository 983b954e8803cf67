# A TAK marker stepped back without a mark (CL25, RC13)

**Found by** an independent test of clients and connectors, and an independent record of requests.

**How it showed.** After a restore, a client got an older position as current. A client that moved to a radio with 0.8 s of lag
stepped back by up to 100 m.

**Cause.** The encoder ignored `unconfirmed`. The first picture waited only for a lag above 2 s.

**Fix.** An unconfirmed state has a remark. The first picture waits until the post has reached the time of the connection.

**Rejected or failed.** A stale mark would make ATAK delete hand-placed markers that the picture still has.

**Test.** `CotTrackFieldsTest.unconfirmedTrackHasARemark`, `TakServerTest.laggingPostDelaysTheFirstPicture`.

**Cost.** A first picture comes later by the lag, plus 250 to 500 ms.

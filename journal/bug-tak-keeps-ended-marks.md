# TAK clients kept ended remarks and stored tracks, and missed markings

**Found by** an independent test of the clients and connectors, as leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `EXERCISE.`, a marking or "uncertain" stayed in a marker's remarks. | ATAK keeps remarks until an event has the element. | An event has an empty one if the client can hold an earlier remark. |
| A stale marker kept "State as of ..." after the outage. | Only fresh tracks were sent again. | All that got the remark are. |
| A restarted post's stored track was never deleted if it had expired in the outage. | The live picture had no tombstone. | A connection deletes the stored tracks that the live picture lacks once their shards are current. |
| A device that kept reporting did not get another source's marking or exercise of its track. | Such a step counted as its echo. | A change to other markings than its own is sent. |

An empty element in every event was rejected, because it would erase a user's own remark with each update. A first picture clears remarks only for a track with an ended alert or a
stated `exercise`, so a marking that ended while the client was away can stay in them.

**Tests.** `MissedDropsTest.endOfAnExerciseClearsItsRemark`, `staleTrackLosesTheRemarkOfAnOutageAfterIt`, `storedTrackThatTheLivePictureLacksIsDeleted`, and
`TakSessionTest.authorGetsAnotherSourcesMarking`.

**Cost.** After an outage, a client that connected during it also gets the stale tracks again. A slow client's updates erase its user's remarks on others' markers.

# K2 and K13: what fenced posts answer after `force-roster` (fixed in 0.4.0)

- **Found by:** the simulator and the design notes; see [forcing a roster](force-roster.md).
- **Symptom:** Fenced posts that were a quorum kept answering `saved`, even after a survivor had told them of the fence.
  A report that they answered `superseded` can be shown by the survivors.
- **Cause:** The notice only raised an alarm. The survivors cannot know what the fenced posts ordered.
- **Fix:** A post that a member of its roster has declared retired refuses every request. It already reported itself as
  cut off.
- **Still open:** Until a survivor reaches them, fenced posts cannot tell the fence from a partition in which they must
  keep working, and the same holds for a pair that `force-recover` has deposed. A surviving owner cannot tell which of
  its unacknowledged updates its fenced standby saved. Discarding them all would lose updates that were shown.
- **Tried:** A recovery after a fence that reads only replicas, and no log. It passed the expected failure, and moved back
  a saved position that a console had shown (`reportThatOnlyTheFencedStandbyShowedIsKept`). The surviving owner has an
  unacknowledged update in both runs, so no rule passes both. It was undone.
- **Tests:** `FencedPostIT`.
  `FencedResultsTest.reportThatTheFencedPostsSupersededIsNotShown` is expected to fail.
- **Cost:** After a mistaken `force-roster`, the other posts refuse requests from the moment that they hear of it until
  an administrator retires the posts that forced it.

## Fix in 0.4.0

The two runs above still need opposite answers, so the product states what is true. `force-roster` names the posts whose
results it voids and starts a new [history](history-id.md), and every `saved` or `superseded` result carries the `history_id` of
its epoch. `FencedResultsTest` runs both histories. Its former expected failure now asserts the statement and the ids.

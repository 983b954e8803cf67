# The history called a drop or a merge during a gap an expiry (REC4)

**Found by** an independent check of a record against the promises.

**How it showed.** While a post was down, one track was dropped and one merged. Its history ended both with `expired`.

**Cause.** The line for an end in a gap is the last recorded version with the dropped flag, and a tombstone with live facts is an expiry's.

**Fix.** That line states no cause, and the API's description says that it can be any of the three. The post has no record of the cause, and
`Trackpicture-History-Gaps` already tells a reader to ask another post.

**Test.** `HistoryApiTest.trackThatEndedInAGapIsNotCalledExpired`.

**Cost.** None.

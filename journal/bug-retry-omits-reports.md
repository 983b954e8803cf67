# The reports that a retry omits can change a track's position (partly open)

**Found by** the design of the [retries](accepted-requests.md), which listed both cases as remaining differences from a connected post.

**Several sensors.** After omitted reports, an owner gives the track to the source that it hears first. In 500 random histories of two or three sensors, 64 ended at another
position than without the outage, and 62 of those at an older one.

**Fix.** `RequestCompaction.advanceShownReport` sends the report that the local contact shows ahead of the other sources' ordinary reports. All of another 500 histories then ended
at the contact's position. Keeping each source's last few reports cannot do that, because the source that has a track keeps it, however long ago it took it.

**What is open.**

- In 4 of those 500, the contact had chosen another sensor than the owner would have. Like a new owner, it does not know the sensors' earlier intervals. Sensors that report under
  different merged ids are not reordered, and no report overtakes an alert. An independent test of 250 two-sender CoT histories ended at another position in 7.
- After an `overloaded` refusal, or above half of the table's memory, a track keeps one report. If that is a relocation, the owner refuses it as `implausible` until the source
  has sent two more. A source also loses its seniority for a field that it first stated in an omitted report. Keeping three reports would triple the load of a link that is full. The
  table cannot keep them only where they matter, because it does not see the saved track.

**Tests.** `FeedSubmitterTest.retryEndsAtTheSensorsPositionThatTheContactShows`, and `overloadDoesNotLoseAConfirmedRelocation`, which is expected to fail.

**Cost.** One lookup per retried track.

# After an outage, a name reached a track that was created later

**Found by** an independent test of the outbox and federation, whose random histories compare a cut-off post with a connected one.

**How it showed.** An AIS name preceded an officer's entry of that vessel. A connected post's owner refused the name, because the track did not exist yet. After an outage, it was saved.

**Cause.** Retries sent names last, because a full table could have omitted the report that created their track.

**Fix.** All requests keep their order of arrival. A track with a waiting name keeps its first reports, and a refused name is retried only behind an earlier report.

A later run lost a name that arrived 2 s before the outage ended. A cut-off post still attempted each new request, and such an attempt can reach the owner ahead of the
waiting entry. A request behind an entry, and a name behind a report, now wait without an attempt, and are shown in the contact.

**Tests.** `FeedSubmitterTest.nameKeepsItsOrderAmongTheReports` and `OutboxApiTest.cutOffPostAttemptsNoFeedRequestAheadOfAnEntryButShowsIt`.

**Cost.** Under overload, a track with a waiting name keeps three reports instead of one.

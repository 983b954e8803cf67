# A local contact ignored a saved removal, or was erased by an earlier one

**Found by** the independent check of recorded requests, and the independent test of the connectors.

**How it showed.** A cancelled emergency stayed a local contact although its post held the later cancellation. A new
local emergency vanished when its post replayed an earlier alert and that alert's cancellation. An emergency without a
fix moved its contact to 0, 0.

**Cause.** `LocalContacts` had its own simpler rules. It compared a report only with the tombstone's observation, let
any live state erase a contact, and took every position.

**Fix.** It shares `precedesRemoval` and `hasFix` with the owner. An alert that a live track has replaced becomes a
contact again if that track ends with an earlier removal. A post thus never shows both.

**Test.** `LocalContactsApiTest.alertBeforeASavedCancellationIsNoContact`, `alertOutlastsTheReplayOfAnEarlierOne` and
`alertWithoutAFixKeepsTheContactsPosition`.

**Cost.** None.

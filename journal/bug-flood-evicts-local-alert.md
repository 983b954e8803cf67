# A flood evicted the local contact of an emergency

**Found by** a lead of an independent test.

**How it showed.** At a cut-off post, a source raised an alert and then reported over 2,000 other new ids. The alert was
no longer among the local contacts.

**Cause.** The eviction took the largest source's least recently reported contact, and an alert is sent only once.

**Fix.** It takes an alert only if that source has no other contact.

**Test.** `LocalContactsApiTest.floodKeepsTheAlertOfItsOwnSource`.

**Cost.** None.

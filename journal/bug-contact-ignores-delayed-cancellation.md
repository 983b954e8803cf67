# A local contact's emergency ignored a delayed cancellation

**Found by** the independent test of the fixes to local contacts.

**How it showed.** At a cut-off post, a cancellation from 7 s before the device's last position left the alert active.

**Cause.** `LocalContacts.applyDeletion` compared it with the position's time.

**Fix.** A cancellation is compared only with the alert's time.

**Test.** `LocalContactsApiTest.delayedCancellationEndsAnAlertThatHasMovedSince`.

**Cost.** None.

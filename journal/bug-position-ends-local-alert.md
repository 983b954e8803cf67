# A position ended a local contact's emergency

**Found by** the independent test of the fixes to reads.

**How it showed.** At a cut-off post, a device's next position turned its emergency into an ordinary contact.

**Cause.** A contact had no alert state, so a source replaced its own type.

**Fix.** A contact keeps its alert's report until a cancellation or a drop, or for its validity, by default a day.

**Test.** `LocalContactsApiTest`.

**Cost.** None.

# A manual entry was `saved` although its track stayed dropped

**Found by** seed 43490 of the simulator, at `0de30137`.

**How it showed.** An uncertain alert had kept a dropped track live until it expired. A delayed manual entry from before the drop was then
answered `saved`, and no post showed it.

**Cause.** The entry ended the expired alert, which made a new version of the tombstone. Only a report's result was corrected for that.

**Fix.** A manual entry that leaves its track dropped is `superseded` too.

**Test.** `AlertCopiesTest.manualEntryBeforeADropIsSupersededAtAnExpiredAlert`.

**Cost.** None.

# A restoration reversed a later cancellation or stale mark

**Found by** the second independent test of the fixes.

**How it showed.** After a restart of the majority, a returning owner's unsaved reports raised cancelled emergencies
again and removed a stale mark.

**Cause.** `GenerationMerge` preferred the later position, and compared it only with drops.

**Fix.** It keeps the later position, and then applies the other history's later cancellation or stale mark.

**Test.** `RequestOrderTest.restoredAlertStaysCancelled`, `restoredStandaloneAlertStaysDropped` and
`restoredPositionStaysWithdrawn`.

**Cost.** None.

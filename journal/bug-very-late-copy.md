# A very late undated copy moves a track back (open)

**Found by** the review of the tests that [the time limits](bug-return-trip-freezes.md) changed.

**How it showed.** In unit tests, a copy is saved if it is over 10 minutes late, or if the track has had no position for
3 minutes. Version 0.2.0 discarded it.

**Cause.** Such a copy is identical to the report of an object that has returned to that position.

**Options.** No rule can decide both cases. Without a limit, returning and parked objects freeze in ordinary use, which
is worse.

**Test.** `copyAfterFifteenMinutesIsRecognized` in `UndatedObservationsTest`, `AisDecoderTest` and `SbsDecoderTest`,
expected to fail.

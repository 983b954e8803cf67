# An old SBS or AIS name replaced the current one

**Found by** the independent test of the connectors.

**How it showed.** An SBS line of two hours ago changed a live aircraft's call sign, through a live feed and through
`feed`.

**Cause.** Those names were dated by their receipt.

**Fix.** A decoder ignores a name whose stated time precedes that of the last one, and a live feed submits a name with
its stated time.

**Test.** `SbsDecoderTest.olderCallsignDoesNotReplaceALaterOne`.

**Cost.** None.

# A delayed report reverts an identity that another source stated later (open)

**Found by** an independent test of the fixes to the order of requests.

**How it showed.** A source reported a track as hostile, and a second source did so 4 s later. The first source's `unknown` from
between the two arrived last. The track was then unknown, without a `conflict`, until the second source reported again. In order
of time it is hostile.

**Cause.** `RequestRules.applyOvertakenDescription` orders a description only against its own source's. Another source's
statement of the shown value changes nothing, and stores no time that would protect it.

**Tried.** No change of the owner was tried, because no time was left to test one. It would need the time of each value's
latest statement by another source. One way to trigger it, [a feed's order of retries](bug-retry-discards-identification.md), is fixed.

**Test.** `delayedReportKeepsAnIdentityThatAnotherSourceStatedLater` in `OvertakenReportsTest` is expected to fail.
`laterReportOfAnotherSourceRefinesAnIdentity` has the same reports in order of time, and passes.

# A delayed report reverts an identity that another source stated later (partly open)

**Found by** an independent test of the fixes to the order of requests.

**How it showed.** A source reported a track as hostile, and a second source did so 4 s later. The first source's `unknown` from
between the two arrived last. The track was then unknown, without a `conflict`, until the second source reported again. In order
of time it is hostile.

**Cause.** `RequestRules.applyOvertakenDescription` orders a description only against its own source's. Another source's
statement of the shown value changes nothing, and stores no time that would protect it.

**Fix.** For a track with several sources, the owner remembers the latest report with a description. After an earlier one of another source,
it applies that report's identity again, which gives the result of the order of time. One trigger,
[a feed's order of retries](bug-retry-discards-identification.md), is fixed too.

**What remains.** The owner keeps one such report per track, and only in memory.

**Test.** `delayedReportKeepsAnIdentityThatAnotherSourceStatedLater` in `OvertakenReportsTest`. Its
`delayedReportKeepsAnotherSourcesLaterIdentityBeforeAThirdSourcesReport` is expected to fail.

**Cost.** One report in the owner's memory for each track with several sources.

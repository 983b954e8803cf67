# A delayed report reverts an identity that another source stated later

**Found by** an independent test of the fixes to the order of requests.

**How it showed.** A source reported a track as hostile, and a second source did so 4 s later. The first source's `unknown` from
between the two arrived last. The track was then unknown, without a `conflict`, until the second source reported again. In order
of time it is hostile.

**Cause.** `RequestRules.applyOvertakenDescription` orders a description only against its own source's. Another source's
statement of the shown value changes nothing, and stores no time that would protect it.

**Tried.** The owner remembered the latest description of each track with several sources, and applied it again after an earlier one
of another source. An independent test found that 665 more reordered cases then ended as in order of time, and 18 fewer. A source's
corrected affiliation came back, and a slower source that said `unknown` once lost its value to the other. The first reverses a saved
update, so the change was undone. A fix needs each source's recent statements, in order of time. One way to trigger it, [a feed's order of retries](bug-retry-discards-identification.md), is fixed.

**Test.** `delayedReportKeepsAnIdentityThatAnotherSourceStatedLater` in `OvertakenReportsTest` is expected to fail.
`laterReportOfAnotherSourceRefinesAnIdentity` has the same reports in order of time, and passes.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. Every source keeps its own claim, so a retraction leaves the others. The three tests of `OvertakenReportsTest` pass.

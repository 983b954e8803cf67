# Reports on a link that has become slow end as unknown

K36 and K74. Found by the project's own fault tests. Open.

**How it shows.** After an uplink falls to 500 kbit/s under load, the post saves about 250 reports a second, and thousands end
`unknown`. On a slow link with a round trip of 1.2 s, 4 to 9% keep ending `unknown`.

**Cause.** The rate estimate falls far below the true rate, for a reason that is not established. A forwarded report on the long
path needs 3.6 of its 4.5 s, so one lost datagram exceeds its deadline.

**Attempts.** The fix of [the false overload after a cut path](bug-bypass-looks-overloaded.md) did not help.

**Test.** `OverloadTest.fallOfAFullUplinkLeavesNoResultUnknown` (23,072 unknown, 4,879 saved) and
`DegradedLinksTest.overloadedSlowLinkAcceptsOrRefusesNearlyEveryReport` (91% against 95%) are expected failures.

# An invalid optional value discarded an emergency

**Found by** an independent test of the clients and connectors.

**How it showed.** An alert was counted as `invalid` because of a course of 360.4, a placeholder for its height or position,
a line break in its callsign, an undeclared prefix in its detail, or `<event ` in a CDATA section.

**Cause.** An alert was checked like a position, which its device repeats. A frame was split at every `<event `.

**Fix.** An alert needs only a valid `uid`, `type` and `time`. An unusable label, quality, motion or position is omitted
and counted as `value_omitted`. CDATA sections are not split at `<event `, and undeclared prefixes are accepted.

**Test.** `CotDecoderTest.alertIsReportedWithoutItsUnusableValue`.

**Cost.** One invalid value of altitude, speed and course omits all three.

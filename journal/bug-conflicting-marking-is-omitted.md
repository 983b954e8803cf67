# CoT and CSV sent a SECRET position as UNCLASSIFIED (RV5)

**Found by** an independent review.

**How it showed.** A second source took a track over and added its label. Both went out under the first source's lower marking.

**Cause.** Outputs showed the senior claim, as for any other field.

**Fix.** `Markings` computes a track's markings once, for CoT and for the JSON members from which every other format is written.
It joins all claims since the last drop, lapsed ones too, with the highest classification first. A track is also an exercise if
its position's source says so, unless that would disguise a real source's alert.

**Rejected or failed.** Showing only the highest would lose caveats, and free texts have no order. A new member would leave
existing programs with the lower marking.

**Test.** `CotTrackFieldsTest.markingOfEverySourceIsSentWithTheHighestAsAccess`,
`simulatedPositionIsAnExerciseUnlessARealSourceHasAnAlert`, `TrackDetailsApiTest.everyFormatHasEverySourcesMarking`.

**Cost.** A track can be marked higher than its present values need. A joined text over 128 bytes cannot be submitted again.

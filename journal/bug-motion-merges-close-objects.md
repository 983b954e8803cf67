# R14: `auto_merge` merges two close objects that no sensor sees both

Found by the project's own records. It cannot be decided, and is marked, except at a federate (open).

**How it shows.** Two aircraft without labels fly 20 m apart, and each is seen by one radar. They become one track.

**Cause.** Their reports equal those of one aircraft that two radars see with 20 m between their biases, so no rule can tell them apart.

**What was done.** The owner now [ends such a merge](bug-false-merge-is-not-checked.md) at any contradiction of positions or affiliations, whatever the
latencies, and refuses it if any two ids differ in label, squawk or address. `auto_merge` is off by default.

**When the objects part.** The two histories differ only from then on. Such a merge used to last until the ids were 10 km apart, plus 3 km for each second between two aircraft's
reports, so a vehicle that parked 9 km from the other stayed hidden. Without a common address, it now ends at 2 km beyond three standard deviations and 1.5 times the stated speed
(`Kinematics.isExplainedByBias`). The scan allows 900 m for two biases, so the owner needs no estimate of its own. `MergedIdsTest.mergeByMotionEndsOnceNoBiasExplainsTheDistance` shows it.

**No rule decides it.** While the objects stay together, any rule that keeps them apart also keeps apart every aircraft that two radars see, which is `auto_merge = false`.

**The mark.** By default, the product refuses to guess: it shows both tracks, and only lists them. With `auto_merge`, a track whose ids only their motion has merged has `merge_uncertain` in the API, the streams,
the history, the CSV picture, the exports and the Java client, and a note in the console and in TAK's remarks. An operator's merge of the same ids removes it. Each post derives it from the version's merges and addresses, so no
format changes. 

**What remains.** A federate gets the track without its aliases, and so without this mark. The statement would need a flag, which the import could keep as it keeps `primaryId`. That was not tried.
`FederatedExportTest.mergeByMotionCrossesWithItsMark` is expected to fail.

**Test.** `DuplicateDetectorTest.mergeByMotionIsMarkedAsUncertainUntilAnOperatorConfirmsIt` runs both histories. It replaces the expected failure, which required the opposite of `tracksOfOneObjectAreCertain` for the same reports.
`TrackFieldsApiTest` and `CotTrackFieldsTest` check the outputs.

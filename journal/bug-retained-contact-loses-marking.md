# A console that moved showed a SECRET position unmarked, and a real emergency as an exercise (CN6, CN19, OU4)

**Found by** an independent test of the clients and connectors.

**How it showed.** The console kept two contacts of a cut-off post. It showed them with the markings and the `exercise` of their saved tracks.

**Cause.** A retained contact took all details from the saved track. The post had a second mistake: a real source's alert on a track that
another source had first called simulated was an exercise in every output. Only the opposite order was handled.

**Fix.** The symbol has the markings of both, and is no exercise if either has a real alert. `Markings` applies one rule to both orders: a track with alerts is an
exercise only if each alert's source says so.

The first version of that rule read only the conflicts and the shown alerts. An independent test of it found that a source without the field, such as a
transponder's feed, has no conflict, and that a simulated alert can hide a real one of its kind (OU4). The rule now reads the claims behind every live alert.
An operator's entry without the field keeps its track's value. One source that raises an alert and then calls itself simulated is believed.
That version showed every imported alert of an exercise as real, because such an alert names its source at the origin and the claim only its federate.
The script of FE12 found it. `FederatedExportTest.manualEntryForAnImportKeepsItsExerciseAndMarkingInAThirdCluster` now checks the output's mark too.

**Tests.** "a retained contact keeps its marking" in `local-layer.test.ts`, and `TrackFieldsApiTest.alertOf*`.

**Cost.** An exercise's device that does not mark its alert raises a real one. While a real alert lasts, only `claims` says that another source calls the track simulated.

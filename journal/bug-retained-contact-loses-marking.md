# A console that moved showed a SECRET position unmarked, and a real emergency as an exercise (CN6, CN19)

**Found by** an independent test of the clients and connectors.

**How it showed.** The console kept two contacts of a cut-off post. It showed them with the markings and the `exercise` of their saved tracks.

**Cause.** A retained contact took all details from the saved track. The post had a second mistake: a real source's alert on a track that
another source had first called simulated was an exercise in every output. Only the opposite order was handled.

**Fix.** The symbol has the markings of both, and is no exercise if either has a real alert. `Markings` applies one rule to both orders: a track with alerts is an
exercise only if each alert's source says so.

**Tests.** "a retained contact keeps its marking" in `local-layer.test.ts`, and `TrackFieldsApiTest.alertOfAnExerciseTrackIsRealIfItsSourceIs`.

**Cost.** While the real alert lasts, only `claims` says that another source calls the track simulated.

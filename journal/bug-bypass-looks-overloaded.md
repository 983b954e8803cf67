# After one cut path, a post refused reports as overloaded

N62. Found by the independent check of a record of clients' requests.

**How it showed.** Between idle posts with a round trip of 1.2 s, one cut path made a post refuse every report for the other's shards
for 8 to 12 s.

**Cause.** `PathThrottle` takes a round trip above its recent minimum for a queue. That minimum was still the direct path's for up to
10 s, and the bypass is twice as long.

**Fix.** A change of either direction's route discards the minimum. Samples that used both routes count only until the next one. The
limit of `Admission.isStalled` was suspected too, and needed no change.

**Test.** `ResultLimitTest.cutPathBetweenIdlePostsCausesNoOverload`. Three seeds refused 283 to 501 of 1,000 reports, and now none.
Reports that are on their way around the cut still end `unknown` ([details](bug-cut-path-delays-picture.md)).

**Cost.** A queue that already stands when a route changes is not seen as one until it has drained.

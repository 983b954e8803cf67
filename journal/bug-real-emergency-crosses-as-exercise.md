# A real source's emergency on an exercise track crossed as an exercise (CN19)

**Found by** the fix of the same mistake in a cluster's own outputs.

**How it showed.** One source marked an id as an exercise, and another raised a real emergency for it. The cluster showed the emergency as real, and its federate as an exercise.

**Cause.** A statement had the senior source's value, and a federate gets no conflicts from which it could tell the alert's source.

**Fix.** A statement's `exercise` follows `Markings` in both directions.

**Test.** `FederatedExportTest.realSourcesEmergencyOnAnExerciseCrossesAsReal`.

**Cost.** None.

# A retried report without an applied position got a wrong result

**Found by** the simulator, in 2 of 4,000 seeds.

**How it showed.** In seed 23734 a coarse report changed the label, and its retry was answered `superseded`. In seed
23242 one that changed nothing was answered `saved`.

**Cause.** The owner recognized a retry of a pending change only by the position's time. And a later name stored the
time of the unchanged report, which then looked like its effect.

**Fix.** A retry is also recognized by the times of descriptions and alerts. The time of an unchanged report never
enters a version.

Seed 20405 showed an error of `SingleValuePerVersion` instead. A sensor's withdrawal was rightly superseded by that
sensor's later coarse report, which had made no version. The invariant now counts such submitted reports.

**Test.** `RequestOrderTest.retryIsRecognizedWhileItsChangeWithoutAPositionIsPending` and
`supersededCoarseReportIsNotCreditedWithALaterVersion`.

**Cost.** None.

# A continuing distress signal had no alert for a minute (FI13, CL24, NC12, R17)

**Found by** an independent test of real senders (FI13), an independent test of clients and connectors (CL24, NC12), and a review
(R17).

**How it showed.** After a drop, or after another feed's cancellation, an aircraft had the squawk 7700 and no alert. So did one
whose squawks 7700, 1000 and 7600 were read in one millisecond. A track that left an exercise during a restart stayed simulated.

**Cause.** `DistressSignals` suppressed repetitions from its own state alone, and dated the second alert before the cancellation.
The end of an exercise needed a track with one source, and only CoT had it.

**Fix.** A signal that the picture lacks, or shows as uncertain, is raised at once. Until it is shown, the interval doubles from 1
s to 60 s. Each alert and end follows the last one by at least 1 ms, and an alert's receipt follows a removal's. A CoT or ASTERIX
sender ends an exercise whenever the picture has its own claim.
`feed` cannot read the picture, so on a pipe it repeats an alert every 5 s.

`POST /v1/reports` raised a table's signal and never ended it (R17). A record that denies the signal now adds a cancellation, if the request or the picture has that
source's alert (`SignalEndingsApiTest`).

**Rejected or failed.** An alert in every message would load the radios. After a restart, a feed still ends only an alert that the
picture shows as its own, because a version has only the newest alert of a kind.

**Test.** `DistressSignalsTest.signalThatThePictureLacksIsRaisedAgainAtGrowingIntervals`,
`alertFollowsTheCancellationThatWasReadInTheSameMillisecond`, `FeedRestartTest.unmarkedEventEndsItsSendersExerciseOfASharedTrack`.

**Cost.** A lagging post sends up to six more alerts per signal. An operator cannot end an emergency whose signal continues.

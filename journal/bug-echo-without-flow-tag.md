# An echo without its flow tag reversed a cancellation or an alert

**Found by** the independent test of [the fix for echoes](bug-echo-revives-alert.md). The developer found the second
case.

**How it showed.** A relay removed the flow tags from a TAK client's events and returned them to a feed. The echo of a
moved alert raised it again after its cancellation. The echo of the cancellation ended the device's next alert.

**Cause.** Only the tag identified the cluster's own events, whose times are later than those of the device's.

**Fix.** The owner supersedes another source's alert whose type, time and position are those of a state that the track
has had. Every post keeps those in its `ObservationHistory`. A delete or cancellation has no such state, so its validity
in milliseconds is a checksum of the cluster's id and its time.

**Options.** Sending the device's own times would make each echo a plain copy, but a receiver that orders by `time`
would then ignore a moved alert or a late cancellation.

**Test.** `AlertCopiesTest.echoOfAMovedAlertIsNotANewAlert`,
`CotEncoderTest.echoOfACancellationIsRecognizedWithoutItsFlowTag`. Both cases failed on three real posts before the fix,
and pass after it.

**Cost.** A delete is valid for 20 to 120 s. A relay that also rewrites the times makes new events. Another sender's
delete matches the checksum with a chance of 1 in 80,000, and only if its validity is in that range and at least 100 ms
from a whole second.

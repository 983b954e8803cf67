# A repeated or late withdrawal removed what followed it (N3)

**Found by** the independent tests of the connectors, of the clients and of outages.

**How it showed.** A retried cancellation erased the emergency that its device had raised again. A delayed withdrawal
with `drop` removed a track that was amended later.

**Cause.** A withdrawal had no source and left no time, so each copy applied to any observation up to 5 s after it. It
skipped the check for a later amendment.

**Fix.** A withdrawal names its source, against whose own reports it gets no tolerance. Its stored time supersedes every
copy, also one from another feed. With `drop` it follows the rules of a drop. One that is more than 5 s ahead is
refused, because its stored time would block the track's reports.

**Test.** `RequestOrderTest.repeatedCancellationLeavesTheNextAlertThroughAnyFeed` and
`withdrawalDoesNotDropATrackThatWasAmendedLater`.

**Cost.** See [the order of requests](request-order.md).

# A feed discarded a cancellation and then saved its emergency

**Found by** the second independent test of the connectors.

**How it showed.** Under kills and overload, 13 of 68,860 cancelled emergencies stayed at every post.

**Cause.** The cancellation overtook the retry of its alert, and was refused because the track did not exist.
`FeedSubmitter` repeated it only if the alert was still pending when that result came.

**Fix.** It also repeats an unsaved withdrawal whose report was pending when it was sent.

**Test.** `FeedSubmitterTest.cancellationIsRetriedIfItsAlertIsSavedWhileItsOwnResultIsPending`.

**Cost.** None.

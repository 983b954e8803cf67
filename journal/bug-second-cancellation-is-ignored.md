# `b-a-o-can` did not end another sender's warning after an own alert (CN11)

**Found by** an independent test of the clients and connectors.

**How it showed.** Once a connection had raised any alert of a uid, its cancellations ended only its own alerts.

**Cause.** The decoder never forgot the kinds that a sender had raised.

**Fix.** It forgets them if the picture shows only other senders' alerts, 5 s after the sender's last alert or cancellation. Forgetting them at the cancellation was rejected: a copy of it
would end another sender's emergency, and an alert can also end in other ways.

**Test.** `CotCancellationTest.senderWhoseOwnAlertHasEndedCancelsAnotherSendersWarning` and `copyOfACancellationLeavesAnotherSendersWarning`.

**Cost.** None.

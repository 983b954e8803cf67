# A console kept contacts that their post had ended, although it was back at that post (CN7)

**Found by** an independent test of the clients and connectors.

**How it showed.** Two outbox entries were cancelled while the console used another post. After its return it still showed both.

**Cause.** Every reconnection retained all contacts, and the console ignored `local_synced`.

**Fix.** That message ends the retained contacts of the same post that the stream has not sent again. One with a retained alert ends with that alert,
whose own check tells a cancellation from a loss.

The first version also took every remaining message for a status, because the stream's type omitted `merge` and the linter called the last check
unnecessary. A browser test of a merge into a filtered track found that. The type now has that message.

**Tests.** Two tests of retained contacts in `local-layer.test.ts`.

**Cost.** A contact without an alert also ends if its post has lost it with its disk. It would never have been saved.

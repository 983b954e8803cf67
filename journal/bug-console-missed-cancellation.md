# R18: a console submitted a voice report that another officer had cancelled

The design of the console's outbox left this case open (`console-unsaved-reports.md`). A console that moved sent its waiting
reports to the new post, also one whose cancellation it had not yet read.

The console now asks the previous post first, for up to 3 s. That post is often silent, so the cancellation of a new track is
also a drop, which the post stores and submits later. It then removes a copy that has been saved elsewhere.

Holding the report until the previous post answers was rejected, because a destroyed post would lose the sighting. A cancelled
new position of a saved track is still sent if its post is silent: no request undoes a position.

The tests are "a missed cancellation holds after a move" in `console/test/browser/outbox.test.ts`. A report reaches the new post
up to 3 s later.

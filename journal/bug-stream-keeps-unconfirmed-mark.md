# A Java stream kept `unconfirmed` after the post had caught up (NC6)

**Found by** an independent test of the clients.

**How it showed.** A stream that began with a stored picture kept the mark on each track until its next version.

**Cause.** `TrackOrder.findSuccessor` discarded an equal version, but the mark belongs to the post's answer.

**Fix.** An equal version replaces the shown one if its mark differs.

**Test.** `ClientPictureTest.unconfirmedFollowsThePostWithinOneVersion`.

**Cost.** An observer can get one version twice.

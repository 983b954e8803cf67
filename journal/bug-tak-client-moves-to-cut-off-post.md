# A TAK client that moves to a cut-off post gets older states

**Found by** the independent test of the clients.

**How it showed.** After its move, a viewer got a cancelled emergency, a dropped marker and an older position again.

**Cause.** Each connection starts with the post's whole picture, and ATAK overwrites a marker with any event.

**Fix.** Only for a connected post that lags by over 2 s: it now delays the first picture until it has caught up with
the time of the connection, for at most 15 s. A cut-off post gets the same bytes from a device with a later picture as
from one with none, and cannot ask the other posts. Whatever it withholds from the first, such as an emergency, it hides
from the second. It cannot rely on having sent the picture to that device earlier either, because the device can have
restarted. The events have their observation's `time`, and the post corrects them when it reconnects.

**The two histories.** A device that has just started connects to a cut-off post, and needs its picture. A device that holds a
later picture from another post connects with the same bytes, and needs nothing. No answer is right for both.

**Second fix.** The post states only what is true. A state in the first picture that is over 2 s old, in a shard in which the
post is not current, is sent as already stale, with the remark "State as of" and the time up to which the post has that shard. An
alert gets the remark and stays valid, since hiding an emergency is the worse error. Once the post is current, it sends the states
again that would otherwise be fresh. The other interfaces have versions, so they never take the older state.

**Tests.** `TakServerTest.cutOffPostMarksItsFirstPictureAsStaleUntilItIsCurrent` runs both histories. It replaces the expected
failure, which demanded that the older position be withheld. `cutOffPostSendsAnEmergencyThatIsNotStale` and
`laggingPostDelaysTheFirstPicture` cover the rest.

**Cost.** At a lagging post, a new TAK client waits up to 15 s for its picture, including alerts.

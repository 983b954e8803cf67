# A TAK client that moves to a cut-off post gets older states (open)

**Found by** the independent test of the clients.

**How it showed.** After its move, a viewer got a cancelled emergency, a dropped marker and an older position again.

**Cause.** Each connection starts with the post's whole picture, and ATAK overwrites a marker with any event.

**Fix.** Only for a connected post that lags by over 2 s: it now delays the first picture until it has caught up with
the time of the connection, for at most 15 s. A cut-off post gets the same bytes from a device with a later picture as
from one with none, and cannot ask the other posts. Whatever it withholds from the first, such as an emergency, it hides
from the second. It cannot rely on having sent the picture to that device earlier either, because the device can have
restarted. The events have their observation's `time`, and the post corrects them when it reconnects.

**Test.** `TakServerTest.laggingPostDelaysTheFirstPicture`. `cutOffPostDoesNotReverseThePositionThatAnotherPostHasSent`
is expected to fail.

**Cost.** At a lagging post, a new TAK client waits up to 15 s for its picture, including alerts.

# A Java client's stream hid a track that returned with an older observation (partly open)

**Found by** a developer's review of [another fix](bug-expired-state-retained.md), and shown with scripted stream messages.

**How it showed.** A post dropped a track, and then sent it again with a higher version and an earlier observation. That
follows the release of an expired state, or a new entry after the tombstone was collected. The stream hid the track and
all its later versions until one had an observation as late as the dropped one.

**Cause.** The client took every older observation after a drop for that of a post which had lost the drop.

**Fix.** The connection that sent the drop has not lost it, so its higher version is shown. As in the console and in the
client's reads, the track keeps the later position, and `positionHeld` is set.

**What remains.** After a new connection, the client cannot tell such an entry from a drop that `force-recover` has lost,
and showing that would revive a dropped track. It therefore still hides the entry, unless it forgot the drop, after an
hour, before the entry arrived. A new stream of a new client shows it.

**Tests.** `ClientPictureTest.olderEntryAfterADropIsShownAtTheHeldPosition` and
`postThatLostADropDoesNotReviveAnOlderPosition`. `olderEntryAfterADropAndAFailoverIsShown` is expected to fail.

**Cost.** None.

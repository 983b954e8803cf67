# A Java client's stream hid a track that returned with an older observation

**Found by** a developer's review of [another fix](bug-expired-state-retained.md), and shown with scripted stream messages.

**How it showed.** A post dropped a track, and then sent it again with a higher version and an earlier observation. That
follows the release of an expired state, or a new entry after the tombstone was collected. The stream hid the track and
all its later versions until one had an observation as late as the dropped one.

**Cause.** The client took every older observation after a drop for that of a post which had lost the drop.

**Fix.** The connection that sent the drop has not lost it, so its higher version is shown. As in the console and in the
client's reads, the track keeps the later position, and `positionHeld` is set.

**Second fix.** After a new connection, the client could not tell such an entry from a drop that `force-recover` had lost, and
the console guessed differently. A drop now states `dropped_at`, and a track `dropped_at` and `revived_at`. A version that knows
the drop, or was revived after it, returns. `Drop.precedesTrack` is the one rule for the client's streams and reads; a read used
to accept any higher version. A track that only left a filter returns at any version that is not lower, at the later position.

**Tests.** `testdata/track-return.json` has 24 cases, which `TrackReturnTest` runs on a stream and on a read, and which the
console's tests run too. `ClientPictureTest.olderEntryAfterADropAndAFailoverIsShown` passes. Its scripted message, and that of
`amendedEntryWithTheSameObservationTimeEndsADropAfterAFailover`, now has the `revived_at` that a post sends.

**Cost.** The WebSocket drop record grows by 9 bytes, which needs the subprotocol `trackpicture.v3`.

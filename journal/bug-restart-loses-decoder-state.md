# A restart loses what a feed's decoder knows about a track (open)

**Found by** an independent test of the outbox and federation, whose random histories compare a restarted, cut-off post with a connected one.

**How it shows.** Of 360 histories, six lost a squawk or an AIS name that had arrived before the restart, until the transponder repeated it. In four, the
feed's ordinary squawk or status after the restart ended no emergency, because an officer had entered another one for that track.

**Cause.** A decoder keeps a value for the track's next position only in memory. After a restart it looks for its own signal in the track's view, which
shows one emergency, and so not an earlier one of another source.

**What remains to try.** No fix was attempted, for lack of time. `FeedInputHandler.findShownEmergency` could read every source's live alerts. The cached
values need a file, or a request that an owner keeps without a position.

**Tests.** `FeedRestartTest.squawkReachesTheNextPosition` and `ordinarySquawkEndsASignalThatAnotherSendersEmergencyHides`, which are expected to fail.

# A relay's loss before a mirror is ready lists the watched tracks (open)

**Found by** `WatchedTracksTest`, after radios began to [keep their streams](retained-stream.md). The test was first given a wait for the mirrors; an independent review asked for the case back.

**How it shows.** If the relay is lost before a backup has its mirror, the radio lists 20 watched tracks to its new relay, where it listed none before. Its picture is right, and the cost is in bytes.

**Cause.** It is not traced. The later start of the new stream is the probable cause.

**Test.** `WatchedTracksTest.relayChangeBeforeAMirrorIsReadyListsNoTracks` is expected to fail.

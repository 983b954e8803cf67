# A Java client's read or new stream revived what its stream had removed

**Found by** an independent test of the clients and connectors.

**How it showed.** After a failover to a cut-off post, `getTracks` and a second stream showed dropped tracks and older
positions that the client's first stream had replaced.

**Cause.** Reads and each stream had separate histories.

**Fix.** Streams record their updates and removals in the client's `ReadHistory`, and merge their first picture with it.
Later updates are not merged, so that a slower stream skips no version.

**Wrong guess.** The first fix let a new stream show a track that had left the same filter;
`newStreamOmitsATrackThatHasLeftItsFilter` covers that.

**Test.** `ReadFailoverTest.readReturnsNoTrackThatAStreamHasSeenDropped` and `newStreamStartsWithWhatTheClientHasSeen`.

**Cost.** One map update per streamed update, and a removed track stays in memory for an hour.

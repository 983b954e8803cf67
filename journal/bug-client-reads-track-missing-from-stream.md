# The Java client read a track whose drop its stream had missed (NC13)

**Found by** an independent test of the clients.

**How it showed.** A stream with an id prefix failed over, and removed a track that the new post lacked. A read at a
cut-off post then returned the track.

**Cause.** The omission was recorded as a leave of the stream's filter, which hides a track only from an equal filter.

**Fix.** If no state of the track can leave the filter, its absence applies to every filter, as it already did for reads.

**Test.** `ReadFailoverTest.readReturnsNoTrackThatAStreamHasMissedTheDropOf`.

**Cost.** None.

# A restart loses what a feed's decoder knows about a track

**Found by** an independent test of the outbox and federation, whose random histories compare a restarted, cut-off post with a connected one.

**How it showed.** Of 360 histories, six lost a squawk or an AIS name that had arrived before the restart, until the transponder repeated it. In four, the
feed's ordinary squawk or status after the restart ended no emergency.

**Causes.**

- A decoder kept its values, its signals and the objects behind ASTERIX track numbers only in memory. So a second aircraft could also take the address of one in distress.
- After a restart it looked for its own signal in the track's view, which shows one emergency. `POST /v1/reports` did the same.
- A post that has crashed and is cut off can lack the track altogether.
- A CoT sender's own alerts were known only per connection, so its `b-a-o-can` after a restart also ended an officer's emergency.
- A message that raised a signal did not look at all, so an emergency flag replaced "Squawk 7700", and the next cleared flag ended it.

**Fix.** `PersistentDecoder` writes each feed's state to `feed-NAME.PROTOCOL` in the data directory, and reads it at the start. `LiveSignal` finds a source's signal
among all live alerts, which also works after the loss of the disk. A version now carries a hidden live alert's detail if it has at most 80 characters.

A stored signal can have ended while the post was down. If it has been silent for two minutes and the picture lacks it, its denial therefore ends only the feed's
own alert. For the same reason, the first record after a restart never declares a track number as reused; the owner judges that, as before.

**What failed.** Reading the live alerts alone found the hidden alert, but not its detail, without which an ordinary squawk could end "downed". The first version
also let a restarted decoder continue the picture's signal without a new alert. That lost a second 7700 whose predecessor's cancellation was still waiting. It
stored no ended signals either, so a second 1200 ended an officer's emergency. The random histories found both.

The histories' other differences came from their script, whose restart delays the later steps by over 10 s. That passes the 30 s for which a position carries a squawk, and the
time for which one source keeps a track. With the same delays at the connected post, only steps within about 0.5 s of such a threshold still differed, and the last run had no difference.

An independent test of the fix (OU13) exhausted a heap of 256 MiB with three feeds of 100,000 addresses, because each write copied everything several times. A table now stores its most
recently heard entries, one per 64 KiB of the heap and at most 50,000. The table of SBS addresses is bounded by the heap too, and takes only those with a position.

**Rejected.** A request that an owner keeps without a position needs a new format, and a cut-off post cannot read it back. Storing every name that was ever heard
would rewrite megabytes for each new vessel, so only names that no position has carried are stored.

**Tests.** `FeedRestartTest`, `PersistentDecoderTest`, `AsterixRestartTest`, `FeedServerTest.restartedFeedReadsTheStateOfItsDecoder` and
`SignalEndingsApiTest.ordinarySquawkEndsASignalThatAnotherSourcesEmergencyHides`.

**Cost.** A busy feed syncs one file a second, and less often above 256 KB, so a crash loses at least its last second. A version grows by up to 80 bytes per hidden alert.

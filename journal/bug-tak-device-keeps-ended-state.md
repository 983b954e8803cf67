# A TAK device kept ended warnings and markers (CL13, CL14, CL19, CL20, RC3, RC7)

**Found by** an independent test of clients and connectors, and an independent record of requests.

**How it showed.** A device kept warning after a separation, after an unsaved emergency had ended, and when a contact hid the
cancellation. After a restart it kept a friend as hostile.

**Cause.** CoT cannot say what a device holds. The post derived that from the saved state, and these ends leave no record there.

**Fix.** `SentMarkers` stores which alerts, contacts and filtered tracks the post has sent, beside the configuration and in the
data directory. At each connection, `MarkerSweep` compares them with the picture once the shard is current. That also covers a
restore. For a device from another post, a track that has lost an alias counts as having had every alert. A step with a known
previous state ends that state's alerts, and a contact gets the cancellations that its saved track deferred.

**Rejected or failed.** Deleting every track outside a filter after a restart would send up to the whole picture. A record per
client would multiply the contacts by the clients. The model test found one more case: a slow client that skips a restored
version.

**Test.** `TakConvergenceTest`, with the model `TakDevice`, on random histories of 300 tracks.

**Cost.** A lookup per update for a filtered client, at most 1/64 of the heap, and a file that is written at most once a second. A
crash loses the last second's entries. A post cannot end another post's contact that it never had, and a warning is remembered for
a day beyond its last sending.

# A client that only submits stayed at a recovering post

**Found by** an independent test of the clients and connectors.

**How it showed.** `feed --cluster` saved nothing while its first post had restarted in isolation, although four posts
were healthy.

**Cause.** The refusal `recovering` comes with status 200, and only reads and streams left such a post.

**Fix.** After that refusal the client uses the next post.

**Test.** `TrackPictureClientTest.submitterLeavesARecoveringPost`.

**Cost.** None.

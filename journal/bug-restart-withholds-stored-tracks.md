# A restarted post can withhold stored tracks (R49, the rest of K32, partly open)

**Found by** an earlier check of the promises.

**How it showed.** A post that crashes while updates arrive, and starts while cut off, answers 503 unless the reader
sets `allow_stale=true`. A restarted post that was connected served no track of a shard whose pair it could not reach,
even with that parameter. TAK clients never get the stored picture.

**Cause.** In the first case the disk is up to 3 s older than what the post showed. In the second, a read used either
the stored picture or the live one, and not both.

**Fix.** With `allow_stale=true`, a read of one track or of the list includes the stored tracks of withheld shards, each
marked `unconfirmed`.

Since [a failed disk cannot be told from a crash](bug-stored-picture-after-disk-failure.md), the first case includes every crash.

A stream with `allow_stale=true` now has those tracks too, and ends when one of their shards catches up, because versions
and removals cannot continue from a stored track. A TAK client always gets them, since it cannot ask.

**Still open.** Serving the first case by default would move tracks back. Avoiding that
needs every update on the disk of each post before that post shows it, and a stalled disk would then stop its picture.

**Test.** `ReadStatusApiTest.storedTrackOfAWithheldShardIsServedOnRequest` and `streamHasTheStoredTracksOfAWithheldShard...`. `StoredPictureLagTest` has the expected
failure.

**Cost.** The stored picture stays in memory while a shard is withheld.

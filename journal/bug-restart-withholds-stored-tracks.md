# A restarted post can withhold stored tracks (the rest of K32, open)

**Found by** an earlier check of the promises.

**How it showed.** A post that crashes while updates arrive, and starts while cut off, answers 503 unless the reader
sets `allow_stale=true`. A restarted post that is connected serves no track of a shard whose pair it cannot reach, even
with that parameter. TAK clients never get the stored picture.

**Cause.** In the first case the disk is up to 3 s older than what the post showed. In the second, a read uses either
the stored picture or the live one, and not both.

**Fix.** None. The first case needs every update to be on the disk of each post before that post shows it. The second
needs an `unconfirmed` mark for each shard, and was not attempted.

**Test.** `StoredPictureLagTest` and `ReadStatusApiTest`, as expected failures.

**Cost.** None.

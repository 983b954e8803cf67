# A repeated decision about an alias was `unknown` for ever if its primary had the same shard (REC6)

**Found by** an independent check of a record against the promises.

**How it showed.** A keyed, undated amendment of an alias was `saved`. Each repetition waited 4.5 s and was `unknown`.

**Cause.** The alias's redirection and the primary's result were stored under one id, so the second replaced the first. A repetition then got the primary's
version without `merged_into`, and its post waited for the alias to reach that version.

**Fix.** A redirection is stored under a hash of the operation and the alias.

**Test.** `MergedIdsTest.repetitionForAnAliasInItsPrimarysShardGetsTheFirstResult`.

**Cost.** Such a decision takes two keys of that shard.

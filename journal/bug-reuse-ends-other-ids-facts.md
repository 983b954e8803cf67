# TR1, TR28: an id's reuse ends the alerts of the ids that are merged with it

Found by an independent test of the track rules.

**How it showed.** A radar reused the number of a primary, and its alias returned without its emergency (TR1). In a chain, the reuse of the middle id
deleted the last id's emergency and label (TR28).

**Cause.** The reuse expired every event of the track. At an alias it skipped the phase `SEPARATING`, so the root deleted facts that nobody had
fetched.

**Fix.** `IdReuse` ends only what that id has stated, and every merge ends through `SEPARATING`. A reuse by a feed, or one that the owner infers,
passes the id's live alerts to an id that continues the object. See [the design](rules-per-id.md).

**What failed.** The first version let a reused alias pass on the amendments of its tombstone, which were outdated; seed 1297 of the model found it.

**Test.** `TrackModelTest`, `MergeRaceTest`, `MergedIdsTest.feedsLateReuseLeavesTheAlertAndTheAmendmentToTheEarlierObject`.

**Cost.** A reuse at an alias makes two more versions.

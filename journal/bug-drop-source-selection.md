# OP6, NO2, NO3: `drop-source` dropped too few tracks, or another source's emergency

**Found by** two independent tests of the operator's tools.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| OP6 | Nothing was dropped if 10,000 of the source's tracks had a second sensor. | Only members know of that sensor, and each request began with the same ids. | The post skips the ids that were superseded, until the drop ends or for a minute. |
| NO2 | A beacon's emergency was dropped with a source that had repeated it. | `belongsOnlyTo` saw only the newest alert of each kind. | It looks at every alert that has not ended. |
| NO3 | The source's own merged tracks stayed. | The source of an alias counted as another one. | It compares the names without the alias. |

A cursor in the request was rejected: a program that repeats the request until `remaining_count` is 0 would never end.

**Tests.** `AdminRefusalsApiTest.dropSourceContinuesPastTracksThatOnlyTheirOwnerKnowsToBeShared`, `SourceDropTest` and `MergeTest.sourceDropEndsTheSourcesMergedTrack`.

**Cost.** A post keeps the shared ids of up to four sources.

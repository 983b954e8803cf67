# REC2: a manual entry for an alias belonged only to the primary

**Found by** an independent check of a record of requests.

**How it showed.** An operator entered a position, an affiliation and an emergency for an alias. After the separation, the primary had all three and the alias none. An alias that was
only entered by hand also counted as idle, which ended its merge.

**Cause.** `SharedDecisions.resolveAlias` made every decision about an alias the track's own. Amendments and drops are copied back to each id, but an entry's facts are those of a report.

**Fix.** An entry stays with the id that it names. A drop compares its time exactly with the entries of every id, and an export takes an import's marks for each of them.

**What failed (MG1).** Entries for two ids were then two sources, so the earlier one hid the later one. An independent test of this fix found that. A later entry's values now also replace those of
the other ids' entries, with their marking, if the ids were one track by then (`SharedDecisions.shareEntries`).

The same test found that an alias's entry counted as a local sensor, and so made a federate's exercise real (MG6). That is a rule of the view, so it changes only with the mark that an owner stores under
cluster version 8 (`FederatedExerciseTest.manualEntryForAnAliasLeavesAnImportAnExercise`).

**Test.** `MergedIdsTest.manualEntryStaysWithTheAliasThatItNames` and `laterManualEntryWinsWhicheverIdItNames`.

**Cost.** It needs cluster version 8.

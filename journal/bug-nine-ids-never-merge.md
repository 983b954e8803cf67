# TR18: nine ids with one address never merge

Found by an independent test of the track rules.

**How it showed.** Nine ids that appeared together stayed nine tracks.

**Cause.** `MergeIndex` ignored an address with over eight ids.

**Fix.** The limit is that of one track, 17 ids.

**Test.** `MergedIdsTest.seventeenIdsMergeByTheirAddressAndAnotherIsRefused`.

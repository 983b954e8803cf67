# A `.DS_Store` file ended the reading of a ZIP archive

**Found by** an independent test of the clients and connectors.

**How it showed.** `feed` stopped at that entry of an archive from macOS.

**Cause.** Only the entries under `__MACOSX` were skipped.

**Fix.** `.DS_Store`, `._*`, `Thumbs.db` and `desktop.ini` are skipped too.

**Test.** `FeedRunTest.fileManagersMetadataInAZipIsSkipped`.

**Cost.** None.

# A ZIP archive that was cut between two entries gave no error

**Found by** an independent test of the clients and connectors.

**How it showed.** `feed` ended with exit status 0, and the later entries were missing.

**Cause.** `ZipInputStream` takes the end of the file for the end of the entries.

**Fix.** After the entries of a regular file, `feed` checks that the archive's directory is present.

**Test.** `FeedRunTest.zipThatIsCutBetweenTwoEntriesIsAnError`.

**Cost.** None.

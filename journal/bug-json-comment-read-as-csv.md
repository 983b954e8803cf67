# A JSON file with a comment got an error about CSV columns

**Found by** an independent test of the connectors.

**How it showed.** `feed` refused a JSON file whose first line was a comment, because it found no CSV header.

**Cause.** A file that matches no other format is read as CSV.

**Fix.** JSON after comment lines is refused with that cause, unless a CSV header follows.

**Test.** `FeedFileReaderTest.unreadableFileIsRejectedWithItsCause`.

**Cost.** None.

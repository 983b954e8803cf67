# A gzip file that was cut in a later member's header lost rows without an error

**Found by** the developers.

**How it showed.** `feed` read the members before the cut and reported success.

**Cause.** `GZIPInputStream` takes an invalid header after a member for the end of the file. In Java 17 it can also end
after a member if a pipe has no further byte available yet.

**Fix.** `StrictGzipInputStream` always looks for a further member, and fails if anything but zeros and line breaks follows
the last whole one. `feed` and `benchmark-codec` use it. A cut exactly between two members leaves a valid file.

**Test.** `FeedRunTest.gzipThatIsCutInTheHeaderOfALaterMemberIsAnError`, and `StrictGzipInputStreamTest`, which cuts a file
at every byte.

**Cost.** A file with other data after its last member is now an error.

# A post ignored a misspelled JVM option (part of K80)

**Found by** the project's own records.

**How it showed.** With `TRACKPICTURE_JAVA_OPTS=-Xmz8g`, a post started silently with its default heap.

**Cause.** The post's own options differ between JDKs, so they include `IgnoreUnrecognizedVMOptions`, which covers all.

**Fix.** The launcher first has the JVM parse the user's options alone, and exits with 2 if that fails.

**Test.** `PostProcessIT.misspelledJvmOptionIsRefused`.

**Cost.** A post with such an option no longer starts.

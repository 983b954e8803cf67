# The console misreported results and authors (N52)

**Found by** the independent test of the console.

**How it showed.** It said "Saved" for a discarded affiliation, named one operator for two values, and closed the form
of a position that was not applied.

**Cause.** An amendment is `saved` if either value applies, and a track stated only its last amendment. One text served
every `superseded` result.

**Fix.** After an amendment of two values the console reads the track, and names a value that another decision holds. A
track has `earlier_amendment`. Each kind of action has its own text, and the form stays open.

**Test.** `console/test/browser/actions.test.ts`.

**Cost.** The result of such an amendment appears once the post shows it, or after about 2 s.

# A track kept an identity that no sensor supported (N34)

**Found by** the independent test of the clients.

**How it showed.** A track stayed `friend` without bound while its only live sensor said `hostile`.

**Cause.** There was one timer per track. It ran only during a conflict, support for any disputed value reset it, and
only the conflict's own source could use its end.

**Fix.** `SupportTracker` keeps a time for each value from the track's start, and any source's contradiction replaces an
unsupported value. A report supports a value even if a faster sensor has overtaken its position.

**Options.** Storing each time with each report would change the attributes in every update. A time is stored only once
it is a tenth of the timeout old.

**Test.** `IdentitySupportTest`.

**Cost.** One record per track at its owner, and one change of attributes when a value loses or regains its support.

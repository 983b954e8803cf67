# A backup relay could release a preview that it had not verified

A lead of the independent test of the core of 0.4.0. Found only by reading, and closed.

**The lead.** A backup verifies only its dictionary. A radio might hold an unsaved preview of a track whose dictionary entry is a later, saved state.

**Why that shows nothing wrong.** A stream sends only rising versions. The radio has either applied the later state, so that its replica ignores the preview, or holds it, and then drops the preview at the change of source.
A release of an earlier stream cannot arrive late either, because it shares a segment with an ordered chunk that precedes the next stream's start.

**What remained.** A relay that has lost a track's entry frees its slot. If it failed before its `Resubscribe` arrived, the preview was held but in no dictionary, and the backup's first release showed it.

**Fix.** At a change of source, the radio drops every held state whose track is not in the dictionary.

**Test.** `HeldUpdatesTest`. I did not reproduce the case in a cluster.

**Cost.** One pass over the dictionary for each shard with held states, at a change of relay.

# TR6, TR11, TR16, TR20, TR30: a track holds two objects

Found by an independent test of the track rules.

**How it showed.** A false merge never ended if one sensor had more latency (TR6). A friend and a hostile track, or two labels, merged through a third
id (TR11, TR20). An exercise became part of a real track, by a later mark (TR16) or at a post that did not show it yet (TR30).

**Cause.** Only the ingress or the alias's owner compared two tracks, once, in a picture that could lag. A far report that was older than the position
was discarded unseen.

**Fix.** The primary's owner compares what each id would show by itself, at the transfer and after each change (`MergeChecks`). It compares positions
in either order of time, also those of alerts.

**Test.** `MergedIdsTest`.

**Cost.** Two sensors that disagree on the affiliation, even briefly, end their automatic merge, and the next one starts 30 s after the last began at
the earliest.

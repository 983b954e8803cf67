# An export lacked members, and read back with ended emergencies (US3, FI8, US6, US7, FI14)

Found by an independent review of an incident, and by a test with real senders.

**How it showed.** Feeding an export back raised cancelled emergencies and restored dropped tracks. A merge looked like a drop, an amended track lacked the sensor's values, and an
emergency without a fix was a point at 0°, 0°.

**Cause.** `export` wrote the client's `Track`, which has fewer members than the post sends. `feed` submitted each version as a report, although a version is a state, in which an ending is only an absence.

**Fix.** `export` writes the post's own members. A track without a fix has `no_fix`, and no geometry. `feed` recognizes versions by `shown_at`, and `ExportedVersions` submits each one's
difference from the previous: a position, new alerts, cancellations, a stale mark, a reuse or a drop. Versions that share an observation are a millisecond apart.

**What failed.** Repeating a merge needs the primary to be saved first, and `feed` orders requests only within a track. The alias is dropped instead, unless both ids have one address and so merge by themselves.

**Remaining.** The copy has amendments as ordinary values, and no `merged_ids`. A label that was removed stays, and a jump that three reports had confirmed is refused twice, with its reason.

**Test.** `TrackHistoryIT.exportHasEveryMemberAndFeedsBackAsThePictureThatWasExported`.

**Cost.** An export in CSV has 15 more columns, at its end.

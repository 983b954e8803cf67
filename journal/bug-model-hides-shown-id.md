# An id is shown that the model of the track rules hides (open)

**Found by** `TrackModelTest` with the cluster seed 103, which had been removed when its earlier failure was fixed. An independent review asked for it back.

**How it shows.** In history 10395, four ids are merged into one track, a source marks it as stale, and a client then reuses one alias with `new_track`. The posts show a second of those ids as a track, and the model does not.

**Cause.** It is not diagnosed, and no fix was tried. The model could also be wrong.

**Test.** `TrackModelTest.postsShowNoIdThatTheModelHides` is expected to fail. It depends on its seed.

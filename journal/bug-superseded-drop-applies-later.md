# R84, R54, R65 to R68: a `superseded` request takes effect later

Found by the project's own records and the simulator.

**How it showed.** A drop that preceded an amendment was answered `superseded`, and ended the label and the emergency at the next report (R84). In
seed 723640, a superseded drop had covered every report of a track that an alert kept live (R54). Several invariants had been eased to accept this
(R65 to R68).

**Cause.** The drop was stored as deferred, and `superseded` only meant an unchanged view.

**Fix.** A drop that a later amendment outranks stores nothing but a key, so that its repetition is superseded too. A drop of every report makes a
version even if an alert keeps the track, and a cancellation that waits for its alert is `saved`. A report whose version is a tombstone leaves no
saved result for its retry. The invariants no longer accept a deferred drop, a superseded drop's effect or a tombstone as a saved alert's version, and
excuse a lost amendment or name only after a revival.

**What failed.** A fifth status was rejected, because 0.4.0's clients know four.

**Test.** `RequestOrderPropertyTest.dropThatALaterAmendmentSupersedesNeverApplies`, `AlertEndingsTest.removalThatIsStoredToTakeEffectLaterIsSaved`.
Seeds 723168 and 723640 pass, but any change of the protocol changes a seed's run.

**Cost.** That drop now depends on the order of arrival: it applies if a later report has arrived before it. A tombstone still keeps the position of a
report that it supersedes, and a later alert shows it; that is what seed 723168 met, and
`AlertCopiesTest.lateAlertRevivesADroppedTrackAtItsLatestPosition` requires it.

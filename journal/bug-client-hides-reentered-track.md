# A Java stream hid a track that was entered again after its drop

**Found by** an independent test of the clients.

**How it showed.** An operator entered a voice report, dropped it, and entered it again as hostile with the same
`observed_at`. Every post showed it, but `watch` and the Java client's streams did not.

**Cause.** `ClientPicture` let only a later observation end a drop. The owner's rule had since changed, so that a manual
entry can correct a position of the same time.

**Fix.** An equal time ends a drop too, unless the versions have jumped and the state is the dropped one, as after a
forced recovery that has lost the drop. The first attempt lacked that exception and failed
`newGenerationMovesNoTrackBackInTime`. The console and the client's reads compare only versions, so they did not have
the bug.

**Test.** `ClientPictureTest.entryWithTheSameObservationTimeEndsADrop` and the test after it.

**Cost.** None.

**A variant** was found by an independent test of this fix. A second drop also makes the versions jump. The exception
now applies only at another connection, and compares altitude, speed and course too (`entryEndsARepeatedDrop`).

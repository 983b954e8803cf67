# A late alert revives a dropped track at an older position (open)

**Found by** the independent check that submits each history of requests in five orders: 1 of 932 comparisons differed.

**How it shows.** An operator drops a track at 40 s. A delayed report of 30 s is `superseded`. A delayed alert of 10 s then revives
the track at the alert's own position. In time order, the track has the position of 30 s. The alert is shown, its position
has its true age, and no post has shown the later one.

**Cause.** Only a version stores a position, and a report that leaves a tombstone dropped makes none (`Sequencer.joinRequest`).
Its claims and its time are kept in a fact record.

**Options.** A new version of the tombstone would cost bits on radios for a track that nobody sees, and would move its retention.
A position in the fact record changes the log's format. Neither is built; the second is the better one.

**Test.** `AlertCopiesTest.lateAlertRevivesADroppedTrackAtItsLatestPosition`, expected to fail.

**A variant without its own test.** At `d520d869`, simulator seed 47360 fails `LaterRequestNeverReversed`. At an expired tombstone,
`Sequencer.joinRequest` answers `superseded` to a report from before a drop and discards its claims. A late alert then revives the track with an
older label. It was the only failure among seeds 45,001 to 49,000, and liveness seeds 50,001 to 50,300 passed.

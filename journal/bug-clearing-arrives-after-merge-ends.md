# A late clearing uncovers another id's label (a false alarm)

**Found by** the invariant `DecisionNeverReversed`, in `TrackModelTest -Dmodel.first=107`.

**How it showed.** Two ids have amended labels. An operator clears the later one, and the request arrives after the ids were merged. The track then shows the other id's
earlier label.

**Cause.** That is the right answer: the clearing was decided before the merge, so it concerns only its own id, and the model agrees. The invariant compared only
the times of the two shown decisions. The first guess, that the end of a third id's merge had delayed the clearing, was wrong: two ids suffice.

**Fix.** The invariant now follows each field of each id. A shown decision may be replaced by an earlier one only if no remaining id's decision has become earlier, and
the new value is the latest that one of them has. That also removes its excuse for any value that replaced a clearing on a track with a merge record.

A first version counted an alias's decision for its primary too, if it followed the merge's start. `MergeRaceTest` refuted that: while the alias is still shown, a
decision about it concerns only the alias.

**Test.** `MergedIdsTest.clearingFromBeforeAMergeUncoversTheEarlierLabelOfTheOtherId` fails with the old invariant, and replaces the test of the seed.

# The merge after a forced recovery lost alerts, corrections and identities

**Found by** an independent check of recorded requests.

**How it showed.** When a cut-off pair returned after `force-recover`, its earlier drop deleted a later emergency
without a fix. Its own emergencies and corrected positions were not restored if they kept the observation time.
Cancelling a restored emergency dropped a vehicle with reports of its own. One later position turned its `hostile` into
`unknown`, or undid an operator's correction.

**Cause.** `GenerationMerge` took nearly everything from the state with the later observation, and had gained one
exception per reported case. It merged an alert as if it were a CoT type.

**Fix.** The position, the track's life, its alert and its stale mark are now decided separately, each by the times of
its own requests (`RemovalOrder`). A later report no longer protects an unknown value. A manual entry dates each value
that it states, so two entries are ordered exactly. Wrong guess: that the five reported cases were all. The new test
showed that any later report with a CoT type also removed a restored emergency.

**Test.** `MergedHistoriesTest` splits 72,390 short histories between two owners and compares the merge with one owner's
result. An earlier form of it failed eight of its nine checks on the old code. Its comments name the cases that the
stored times cannot decide. See also `RestoredIdentityTest`.

**Cost.** A manual entry carries the times of its values on the links. [One case
remains](bug-later-report-hides-restored-change.md).

# A radio that lost both standbys chose a geostationary candidate

Found by a trace of `double-loss` on 24 real posts. Fixed.

**How it showed.** Two shards saved nothing for 5.3 and 5.6 s. I traced the longer one, which a radio owned.

| Time after the loss, s | Event |
| --- | --- |
| 1.5 | The radio has failed both standbys, and starts a copy. |
| 3.0 | The candidate has the copy and its promises. |
| 3.3 | It gets the radio's proposal. |
| 4.4 | It has the grant, which reaches the radio at 4.8 s. |
| 5.4 | The first entry is saved. |

**Cause.** After the loss of two near posts, the other three exceed their share of the reports. Placement ranks that above any delay, so it chose a geostationary post. A radio leaves the vote to its candidate, and that
post's delay then counts about ten times.

**Fix.** A radio that replaces its partners avoids the posts that are 150 ms more distant than the nearest eligible one. Three further runs stalled for at most 3.8, 3.3 and 4.9 s.

**Cost.** A near post exceeds its share by a radio's reports, until placement moves another role.

**Test.** `RadioSecondStandbyTest.radioThatLosesBothStandbysChoosesANearPostBeyondItsShare`. Its cluster is too small to exceed the 5 s, so it also checks the choice.

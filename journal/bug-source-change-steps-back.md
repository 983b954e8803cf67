# R12: a track freezes or steps back when its leading sensor stops

Found by the project's own records. Open.

**How it shows.** Two radars see an object 800 m apart along its course. When the leading one stops, the track waits for half its stale time, and then
steps back to the other's position.

**Cause.** The owner [chooses positions](reporting-source.md) and does not correct them. Every position of the remaining radar is behind the shown one,
so it can only wait or step back.

**No choice of positions avoids both.** The radars are 800 m apart and the object moves at 20 m/s. When the leading radar stops, each position that the other states in the next
40 s lies behind the shown one. A version in that time therefore steps back, or shows a position that no sensor stated, or dates the old one anew. The last two break the promise
that a position is a sensor's own, with its time. Choosing the rear radar from the start fails as well: the leading one can be the first to report, and a turn exchanges the two.

These waits were tried, with `SeveralSensorsTest`'s two radars. Each cell has the backward steps and the greatest age of the position.

| Longest wait | Air, 200 m/s | Air, 20 m/s | Land, 20 m/s |
| --- | --- | --- | --- |
| 2.5 s | 1, 2.4 s | 1, 2.4 s | 1, 2.4 s |
| Half the stale time (kept) | 0, 4.4 s | 1, 7.4 s | 1, 30.4 s |
| 180 s | 0, 4.4 s | 0, 40.4 s | 0, 40.4 s |

The longest wait removes the step, and the mean error falls from 399 to 373 m. But the slow aircraft is then stale for 25 s while a radar sees it, and TAK clients remove stale symbols.
The step shows a newer observation, so it is the smaller harm. To try that wait, return `GOOD_POSITION_MILLIS` from `PositionRules.getGoodPositionMillis`.
[One cause of needless changes](bug-worse-source-takes-over.md) is fixed.

**Test.** `SeveralSensorsTest.trackNeitherFreezesNorStepsBackWhenItsLeadingSourceStops` is an expected failure.

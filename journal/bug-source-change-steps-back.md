# R12: a track freezes or steps back when its leading sensor stops

Found by the project's own records. The step is fixed. The wait cannot be avoided too, and is marked.

**How it showed.** Two radars see an object 800 m apart along its course. When the leading one stops, the track waited for half its stale time, and then
stepped back to the other's position.

**Cause.** The owner [chooses positions](reporting-source.md) and does not correct them. Every position of the remaining radar is behind the shown one,
so it can only wait or step back.

**No choice of positions avoids both.** The radars are 800 m apart and the object moves at 20 m/s. When the leading radar stops, each position that the other states in the next
40 s lies behind the shown one. A version in that time therefore steps back, or shows a position that no sensor stated, or dates the old one anew. The last two break the promise
that a position is a sensor's own, with its time. Choosing the rear radar from the start fails as well: the leading one can be the first to report, and a turn exchanges the two.

These waits were tried, with `SeveralSensorsTest`'s two radars. Each cell has the backward steps and the greatest age of the position.

| Longest wait | Air, 200 m/s | Air, 20 m/s | Land, 20 m/s |
| --- | --- | --- | --- |
| 2.5 s | 1, 2.4 s | 1, 2.4 s | 1, 2.4 s |
| Half the stale time | 0, 4.4 s | 1, 7.4 s | 1, 30.4 s |
| 180 s | 0, 4.4 s | 0, 40.4 s | 0, 40.4 s |

The longest wait removes the step, and the mean error falls from 399 to 373 m. But the slow aircraft is then stale for 25 s while a radar sees it. The shortest acceptable wait was kept at first.

**Fix.** No operator may see a track jump back, and a waiting position is true: every interface shows its age, and marks it as stale. So the track now waits until the other sensor has passed it, for
at most half the expiry time (`ReportingSources.isBehindByBias`). That also holds after the leading sensor's end of track. The longer wait applies only while the other sensor shows motion towards the
position from under 2 km behind. An object at rest, a spot report, a manual entry and a coarse position keep the short wait, because that step is a correction.
[One cause of needless changes](bug-worse-source-takes-over.md) was fixed earlier.

**What failed (MG3).** An independent test found that any version with new facts, such as an amendment, made a lone sensor's position count as a spot report. A position with a stated velocity now never does
(`SeveralSensorsTest.trackWaitsForALaggingSourceAfterAnotherChange`).

**Test.** `SeveralSensorsTest.laggingSourceTakesOverFromASilentOneOnceItHasCaughtUp` requires no step, and no longer wait than the distance needs. It replaces the expected failure, which required what is shown above to be impossible,
and a test that required the step within 15 s.

**Cost.** A slow object is stale until the second sensor has covered the difference of the biases.

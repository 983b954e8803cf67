# R12: a track freezes or steps back when its leading sensor stops

Found by the project's own records. Open.

**How it shows.** Two radars see an object 800 m apart along its course. When the leading one stops, the track waits for half its stale time, and then
steps back to the other's position.

**Cause.** The owner [chooses positions](reporting-source.md) and does not correct them. Every position of the remaining radar is behind the shown one,
so it can only wait or step back.

**What was considered.** A shorter wait makes more steps back, and a longer one lets the track go stale. Subtracting a learned bias would show a position
that no sensor has stated, under that sensor's name. Nothing was built. [One cause of needless changes](bug-worse-source-takes-over.md) is fixed.

**Test.** `SeveralSensorsTest.trackNeitherFreezesNorStepsBackWhenItsLeadingSourceStops` is an expected failure.

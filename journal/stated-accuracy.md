# Rounding to the stated accuracy

## Problem

Radar noise does not compress. With the field load, a radio's stream took 20.1 bits per state, or 261 kbit/s of payload on a link that
leaves about 205. In the simulator, with 6 fast posts and one radio, saved-to-shown p99 was 8.8 s.

Figures are bits per state. "Field" replays the frames that the production scheduler sent to one radio in the simulator, at the full
field load, seed 3, over the last 60 s of 130. Its values are rounded already, so the old codec's figure is that of coding them in units
of the precision.

## Result

| Change | Field |
| --- | --- |
| The old codec | 20.14 |
| Position, altitude, speed and course in units of their steps; about 0.25 of this is from the [new predictors](codec-learning.md) | -3.28 |
| An accuracy as a table index, and one flag for the return to a track's previous one | -2.14 |
| [Change sets and times](codec-learning.md) | -0.65 |
| The new codec | 14.05 |

The shard logs of the field load fell from 29.7 to 25.7 bits per update by the first two changes. With 5 fast posts and one radio,
saved-to-shown p99 is 1.3 s on seed 3 and 1.5 s on seed 7. Without stated accuracy it is 4.0 s on seed 4, in seconds 60 to 130.

## Options

Only the chosen options were built.

| Question | Options | Choice |
| --- | --- | --- |
| Who rounds | The ingress; the owner | The owner. Only it has the previous state, and two posts can report one track |
| The grid | Multiples of the step; whole steps from the previous value | From the previous value. On a fixed grid, a change of step moves a stationary track, and hysteresis only makes that rarer. The longitude's step also changes with the latitude |
| Two radars in turn | Hysteresis keeps the finer step; each report has its own | Its own. The accuracy is shown, so the choice of radar is sent anyway |
| Jittering accuracy | Send each value; round it to a ladder; always hold it within a band; hold it once it jitters | The last. A ladder or a permanent band would show another accuracy than a radar's exact one |
| The ladder | Powers of 2; numbers with three significant bits; fractional steps | Three bits. Powers of 2 lose half a bit per value on average. Values are integers, so a step of 1.5 would add more error than a single rounding to 2 |

The ingress has already rounded to the precision, so an even step has many ties. By calculation, ties that go one way add 7% to the error
at a step of 2, instead of the 4% of a single rounding. They go towards the dead-reckoned position instead, which leans towards the true
one. The test finds less than 4.5% at every step from 2 to 8.

The chosen grid has one cost. A compacted update over versions with different steps is no multiple of either, and is coded in units of
the precision.

Rounding to the nearest step let a more accurate report move a track backwards. Coordinates are
[now truncated to half the step](bug-rounding-moves-track-back.md), so the figures above are about one bit too low.

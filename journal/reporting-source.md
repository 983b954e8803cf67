# One reporting source per track

## Problem

Two radars with opposite biases report one id in turn. Each later observation moved the track, so it stepped backwards at every second
report.

## Options

| Option | Result |
| --- | --- |
| Average or filter the sources | Not built. A version would no longer be one sensor's observation, and the filter's state would have to be replicated. |
| Keep one source while it reports | Chosen. |

Another source takes over if its error or its interval is half as large, or if the reporting source is 1.5 intervals late. Its position must
not lie behind the track. The owner learns the intervals in memory, only for tracks with a second source, so a takeover costs a few reports of
learning and no bits. The other sources' claims still count.

`SeveralSensorsTest` has seeded sets of biased sensors: 14 of 43,695 steps go backwards by more than four standard deviations of the noise (0.03%). The mean distance of the shown position from
the present true one is 266 m, against 335 m with one of the sensors alone.

## Estimating each source's bias instead

Subtracting each sensor's *true* bias is the best that any estimate can do. This is one `Sequencer` with 2,000 objects of the `multi-sensor` load,
each under one id, for seeds 1 to 3:

| | Backward steps | Mean error | Versions per report |
| --- | --- | --- | --- |
| The latest report of any source | 5.2 to 7.6% | 314 to 350 m | 0.80 to 0.83 |
| The same, without bias | 0.80 to 0.85% | 178 to 232 m | 0.80 to 0.82 |
| Reporting source (chosen) | 0.062% | 367 to 431 m | 0.36 to 0.42 |
| Both | 0.023 to 0.032% | 234 to 322 m | 0.36 to 0.42 |

Removing the bias alone misses the target of 0.1% eightfold, because a step from a coarse sensor's position to a fine one's is still often backwards. It
also doubles the versions that radios carry. With a reporting source it would cut the error by a quarter to a third. It is not built: a real estimate
finds only the sensors' differences, and a shown position would be one that no sensor reported. [Merging by motion](merging-by-motion.md) does
estimate those differences, but only to pair tracks.

## Cost

The position is one more result that depends on the order of arrival. With two sources, half of the reports make no version but a
[fact record](track-facts.md#replication). A feed's retry after an outage submits the latest position of any source.

On real posts, with two radars 200 m apart and an object at 20 m/s, a track froze for 10.5 s when the leading radar stopped. Without a stated
course, "behind" was undefined, and the track stepped back by 200 m at a handover and at a takeover ([fixed](bug-handover-steps-back.md)).

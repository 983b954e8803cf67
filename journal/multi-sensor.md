# The multi-sensor scenario

## Decisions

- **The truth is drawn again.** Objects depend only on the seed and their number, so the analysis recomputes every true position, and the history holds none.
- **Each sensor has its own credential,** because a source is a credential. The 24 sensors are at fast posts, and a quarter state no velocity.
- **Groups are hard on purpose.** The members of a formation, lane or crossing have one domain, affiliation and altitude, and no label. Each draws its own
  sensors, so some have none in common.
- **The error of one sensor alone** is the mean over the object's sensors of their last answered report. Both errors include the age.
- **Symbols per object** is the mean over the whole measured time, not the final value, so slow merging counts.
- The checker allows three unchanged versions for each related id, and a `superseded` result behind another sensor's recent position. Both apply only to this load.

## Figures

These are from the simulator, with all 24 posts and 10,000 objects; seeds 102 to 104 ran on `9d907aba`. Four real posts with 600 objects and a
lost post had no violation.

```sh
./trackpicture lab simulate-scenario scenarios/multi-sensor.toml --seed 102 --out DIR
```

| Figure | Seed 101 (before the second fix below) | 102 | 103 | 104 | Target |
| --- | --- | --- | --- | --- | --- |
| Violations | **24** | 0 | 0 | 0 | 0 |
| Backward steps | 0.037% | 0.062% | 0.057% | 0.049% | 0.1% |
| Position error; with one sensor, m | 445; 528 | 505; 552 | 466; 550 | 456; 537 | No greater |
| Aircraft with an address and two symbols after three scans | 0 | 0 | 0 | 0 | 0 |
| Symbols per object | 1.072 | 1.089 | 1.090 | 1.088 | 1.1 |
| Symbols with two objects | 0.030% | 0.040% | 0.079% | 0.060% | 0.1% |
| Radio saved-to-shown p99, s | 1.7 | 11.2 | 5.1 | 8.8 | |
| Radio wire bits per update | 37 | 78 | 60 | 60 | |

Over only the first minute after the warm-up, seed 2 had 1.21 symbols per object, because about 13,000 merges start at once. With seed 102 they filled the radios
for 150 s, which were up to 26 s behind and said so. After that a radio carried about 70 bits per update, six times as many as in `brigade`.
Submit-to-shown p99 is 8 to 11 s by its definition: another source's report counts as shown only with the reporting source's next scan.

## The bits of a merge

The first guess was that changes of the reporting source carried facts. A count of the encoders' bits by the kind of change (seed 2, a fifth of the load,
simulated) showed 3 bits per update for those. The cause was that each of a merge's four versions coded all merges of its track as a plain record, with
the primary's own position. `MergeCoder` now codes them against the previous ones, and no version carries that position. The two changes were not separated.

| Codec bits | Before | After |
| --- | --- | --- |
| A version that only advances a merge | 546 to 683 | 88 to 109 |
| Per update, in the first 300,000 coded states, of which 17% change a merge | 106.1 | 28.3 |
| Per update, in the next 300,000, with 4% | 39.7 | 16.8 |

## On real processes

One run at full size and length, with seed 73104, shared 32 cores with `two-brigades`; the host withheld 10% of the processor time. It had 0.064% backward steps, a position
error of 497 m against 557 m with one sensor, no aircraft with two symbols, 1.077 symbols per object and 0.049% mixed symbols. A radio's saved-to-shown p99 was 0.68 s, at 38 wire bits per update.

It had **one violation**, `UNREPORTED_LAG`. The restarted post said at 238.1 s that it was 686 ms behind, and never showed version 1 of an id that had been saved at 233.3 s.
That id became an alias, and the history was not kept.

**The checker was wrong.** A simulated run with four restarts during the first merges gave the same violation seven times with three seeds. In the one that was traced, the alias's tombstone
was saved at 14.46 s and reached the restarted post at 14.68 s, as its first state of that id. Every other post showed the alias, and so delayed the drop until the primary listed it, at 14.92 to 15.23 s.
The checker took the first showing for the time of the drop. It now takes the later of the previous version's time and the first showing less the longest delay.

## What it found

- A merge rounded the alias's position a second time, so the primary could show a value a whole standard deviation from any report. Fixed.
- When a primary became an alias itself within seconds, a lagging radio held the first alias for longer than its stated lag. These are the 24 violations. Fixed.
- A simulated console never learned of a drop during its post's outage. No earlier scenario had one.

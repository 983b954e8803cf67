# The order in which a radio's backlog drains

## Problem

[Deferral](radio-deferral.md) was chosen for a limit of 2 s and two faults per run. It applied for 10 s after the link was last idle. With more faults, the deferred
updates alone exceeded 1%, so the p99 was their 10 s. It did not apply after an outage, where it would have helped. [The table](time-radio-link.md) shows both.

## Options

One full-size relay and radio in simulated time, seed 1, one deterministic run each. Cells are the seconds' worth of updates over 2 s and over 4 s, and the longest delay.

| `field` | A pause of 1.5 s | A pause of 3 s | After the catch-up from an outage of 30 s |
| --- | --- | --- | --- |
| Deferral within 10 s of an idle link | 1.7; 0.01; 4.3 s | 3.1; 1.6; 10.9 s | 3.1; 0.09; 4.8 s |
| **Deferral only at the end of a catch-up** | 1.7; 0.01; 4.3 s | 4.5; 1.4; 7.2 s | 0.3; 0; 2.7 s |
| Also holding changes by their age, from 2 s | 3.1; 0; 3.8 s | 5.5; 1.2; 6.2 s | |
| The same from 1.5 s, with passes of 0.9 s | 3.5; 0.01; 4.3 s | 5.7; 1.0; 6.3 s | |

Under `brigade`, the p99 of the 50 s after the catch-up from an outage of 20 s fell from 3.5 to 2.7 s. There a console watches every track, so wide filters are now deferred too.

The deferred updates were saved during the catch-up, which the scenarios' figures leave out. Counting them too, the updates over 4 s fell from 5.6 to 4.5 s' worth under `field`,
and their mean delay from 1.98 to 1.72 s. Under `brigade` neither changed (2.6 and 2.7; 1.70 and 1.68 s). The catch-up itself takes as long as before.

**Cost.** After a pause of 3 s, half as many more updates miss 2 s.

## A relay that was cut off too

After a partition the radio's link has had no outage: the overdue updates reach its relay all at once, and looked new. For 4 s after most of its shards were stale, the
relay now dates a stale shard's changes 10 s back, so the catch-up ends with exactly those. That flood also passed for a lasting overload, whose holding cost bits for 20 s, so a
catch-up no longer counts as load. In `RadioCatchUpTest`, the first change by itself lowers the p99 after the catch-up from 4.0 to 2.2 s. Its radio first was a voter, and
the votes for the relay's return then took up to a third of its 32 kbit/s: 4.8 s before, and 3.1 or 4.2 s after, depending on their timing.

## What failed

- **Holding.** In a plain sweep the longest wait is twice the mean, so I expected the order of age to halve it. But a pass costs change flags and cannot be shorter than
  about a second, and the watched tracks go first. It gained 1 s of 7, and nearly doubled the updates over 2 s after a short pause.
- **A catch-up that lasts while any shard is stale.** Later stale shards extended it by 5 s, so it deferred updates of a post that was current again. In a simulated
  `chaos`, 1 s' worth then took 11 s, where 1.7 s' worth had taken 6 s.
- **Wrong guess:** that the link stays idle for 4 s after an outage. My benchmark had queued its other traffic during the outage.

# Codec speed

[codec-tables.md](codec-tables.md) has since replaced the full model's entropy coder.

## Problem

Encoding and decoding took 37% of the protocol thread in `brigade`: about 1.7 µs per state with the fast model and 3.5 µs
with the full one. In `division` one thread decodes 200,000 updates/s, so the aims were 0.4 µs at up to 24 bits on fast links,
and half the time with no more bits on radios.

Times are thread CPU time per state, encode / decode, on a shared machine (AMD EPYC, load above 30) where runs vary by half.
Compare only figures of one row. "Replay" is a loop over prepared frames. Its radio frames come from the production scheduler
on a recorded relay input (24 posts, with a takeover; or 45 m radar noise). Bits of a replay are per state, not per saved update.

## Result

`benchmark-codec --precision standard --case division`, and `--case satellite,relay`; old and new alternately.

| Stream | Old, ns | New, ns | Old, bits | New, bits |
| --- | --- | --- | --- | --- |
| Division, 72 streams | 1791 / 1490, 1630 / 1315, 1686 / 1380 | 553 / 407, 536 / 386, 502 / 411 | 18.68 | 18.21 |
| Brigade, 16 streams | 1860 / 1653, 1628 / 1500, 1883 / 1777 | 598 / 509, 770 / 617, 554 / 439 | 18.82 | 18.42 |
| Relay, steady | 3585 / 3392, 3720 / 3383, 3614 / 3245 | 1805 / 1671, 1930 / 1670, 1982 / 1761 | 9.95 | 9.83 |

Decoding is at the aim of 0.4 µs. Encoding misses it, because it also looks up ids and sorts by slot; a shared stream encodes each
update once. A snapshot is no cheaper than before, in time or bits.

## Fast model

Roofline for a decoder: 7 symbols of about 25 dependent cycles (a division, two table loads, a multiplication), about 4
mispredicted branches, 4 cache lines per track at 100 ns with 8 misses in flight, and 88 bytes allocated. That is about 0.15 µs.
The best replay took 0.27 µs.

| Change | Division replay, ns | Bits |
| --- | --- | --- |
| Start: about 20 binary decisions and 10 hash lookups per update; the previous state behind three pointers | 1460 / 1260 | 18.68 |
| One symbol per field from shared tables; flat records; a range coder that moves 4 bytes at a time (not measured apart) | 450-650 / 600-830 | 18.20 |
| `String[]` and `Attributes[]` instead of one `Object[]` | 305-450 / 270-390 | the same |

- The single `Object[]` was meant to save a cache line. The cast loads the header of each object, which cost two misses.
- I expected to pay 2 bits for fixed tables. They cost 0.3, and predicting the time from the delay of similar tracks saved 0.8.
- Adaptive Golomb codes were not built. They need a bit for every field, which I estimated at 23 bits per update, and would save
  only the divisions.
- Predictor variables per track were not added: without them a decoder can join a stream from the last states alone.
- A first state still takes 3 to 4 µs. Symbols for its numbers would save about 45% of that, by the profile, and add an estimated
  8 bits. Not built: the 600,000 first states of a division take 2 s of processor time, but at least 5 s of the link.
- In frames of about 3 states, as in a shard log, the new model costs 22.2 bits instead of 21.4, and 0.9 µs instead of 1.5, with
  the timer's overhead.

## Full model

| Change | Radio replay, ns | Bits |
| --- | --- | --- |
| A sum of three learned log odds instead of a mix of three counters; the hash key inside its row | with the next row | -1.0% |
| One context for the flag of a track that is not due; no state count unless a slot repeats | 2500 to 1700-2100 | 0 (radar +0.05%) |
| All contexts of a flag from a 16-byte schedule, indexed directly (11 flags per update, 39% of the time) | 2300 to 1900, while the start took 3900 | 0 |

The profile is now flat: flags 25%, context lookups 15%, binary decisions 20%, and the predictors' arithmetic. An update has about
30 decisions of about 20 dependent cycles and 18 lookups, so the roofline of this design is near 0.5 µs; the best replay took 1.3.

Bits per state, each step by itself in the order of a coordinate descent, on a fifth of the tracks:

| Change | Relay | Radar |
| --- | --- | --- |
| A lower first learning rate for the second and third context | -0.03 | -0.03 |
| Fewer dimensions in the contexts, which a sum can combine itself; filter constants | -0.07 | -0.11 |
| The mean version step follows faster (1/2 instead of 1/4) | -0.07 | +0.02 |
| The period learns from all periods of a compacted interval, not from their mean | -0.02 | -0.12 |
| A shorter interval replaces the period for 12 samples instead of 4; a lower limit on its error | -0.04 | -0.03 |
| An exact period is not moved into the window | -0.01 | -0.05 |
| A shorter mean for noisy speeds and courses | -0.02 | -0.02 |
| The hold as a context of the time; the first multiple in a wide window | -0.02 | -0.03 |
| All changes of this entry, with a lag offset per track, on all tracks | 13.30 to 12.86 | 21.97 to 21.35 |

The lag offset was not measured by itself here. Three contexts after a long gap save 0.9 of the 46.5 bits per track of a catch-up.
The constants were tuned on these replays and the recorded files. The benchmark's relay, which was not used for tuning and holds
no track back, gains 1.2%.

## What failed

- **The sum of log odds on short files.** It learns more slowly than counters: the air file rose from 12.14 to 12.31 bits, above
  the synthetic load. Coarser first contexts brought it to 12.06. Fixed initial weights gained only 0.03 more and were removed.
- **A higher threshold for "not due".** At 4% instead of 1.5% the sea file cost 0.7 bits more, and at 8% 1.9.
- **Tracking the phase of an exact period within the time unit.** It gained 0.09 bits on synthetic land and nothing on the trams,
  so the generator would have had to become harder by as much. Removed.
- **Better position filters for radar.** Positions cost 9.39 bits where the noise alone has 8.9; no gain, limit or context
  gained more than 0.03.
- **Replacing a row of a full table in place.** The row could lie behind an empty one, where no search found it, so a new context
  never learned. A unit test found it. The new row now takes the empty row, and the next one is cleared.

The generator is unchanged. It costs 12.10 / 10.39 / 10.26 bits, and the recorded files 12.06 / 10.29 / 10.09.

# Track codec

## Problem

A radio carries about 11.5 payload bits per update at 20,000 updates/s, and the target is 12 wire bits with at most 30%
compacted. A research coder reaches 11.5 / 10.3 / 9.4 bits on the recorded air, land and sea files, at 60 µs per update.
A post codes 40,000 to 60,000 updates/s in half a core, so the aim was about 1 µs.

Result: 9.83 payload bits per saved update on a relay's stream. The recorded files cost 12.06 / 10.29 / 10.09, which is
0 to 0.7 bits worse than the research coder. This entry has the predictors, with figures of the first entropy coder, which
mixed three counters. [codec-speed.md](codec-speed.md) has its replacement and the processor time since then.

## Each lever by itself

Bits per update at `standard`, every update sent, with one lever removed from the whole. Synthetic is brigade load at
scale 0.02, seconds 40 to 100, all domains in one stream.

| Removed | Air | Land | Sea | Synthetic |
| --- | --- | --- | --- | --- |
| nothing | 12.09 | 10.39 | 10.09 | 11.36 |
| dead reckoning (the filters estimate the velocity) | 13.78 | 15.02 | 10.33 | 12.74 |
| position filters | 12.26 | 10.46 | 10.35 | 11.80 |
| two of the three filters | 12.11 | 10.49 | 10.12 | 11.43 |
| correction of the second axis along the track | 12.33 | 10.39 | 10.09 | 11.34 |
| period prediction | 12.07 | 11.62 | 11.26 | 12.31 |
| whole-second intervals | 12.09 | 10.88 | 10.09 | 11.36 |
| trend of speed, course and altitude | 12.24 | 10.38 | 10.09 | 11.41 |
| mixing (first context only) | 13.29 | 11.42 | 10.65 | 11.95 |
| mixing, and all contexts of the kinematic fields | 13.61 | 12.12 | 11.44 | 13.49 |

The frame time, which joins the change set and the time, has no figure of its own. Removing it also broke the choice of
the period's multiple, so that run (14.2 / 18.2 / 33.2) does not measure one lever.

## The relay's sweep

Brigade load at scale 0.2, payload bits per saved update.

| Sweep | Bits | Compacted |
| --- | --- | --- |
| 0.5 s | 10.75 | 14% |
| 0.8 s | 10.16 | 17% |
| 1 s | 10.04 | 19% |
| 1.5 s | 9.63 | 23% |
| 2 s | 9.35 | 26% |
| 1 s, about 30 states per frame instead of 800 | 10.67 | 19% |
| 1 s, slots in random order instead of by shard | 10.16 | 19% |
| 1.5 s, two priority classes swept separately | 10.39 | 23% |
| the same with `setGroup` | 9.66 | 23% |
| 3 s, 45 m radar noise | 13.07 | 31% |
| 5 s, 45 m radar noise (scale 0.1) | 11.03 | 46% |

- A takeover of 8,000 tracks adds about 0.02 bits per update to the version field over 10 s.
- A snapshot costs 73.7 bits per track when sorted by shard and id, and 81.1 in random order.
- The benchmark's load has new tracks but no drops, because expiry takes 30 minutes.

## Processor time

Thread CPU time per state in a loop over prepared frames, on a shared and heavily loaded machine; runs vary by half.

| Version | Dense | Sparse |
| --- | --- | --- |
| first | 2.4-4.4 µs | 2.5-3.9 µs |
| change set first, then a prefetch loop; no mixing where one context is decisive | 1.9-3.4 µs | 1.3-2.5 µs |
| fast model for sparse frames (14.9 became 16.0 bits, before calibration) | 1.9-3.7 µs | 0.7-1.6 µs |

My estimate from instruction counts was 0.5 µs. The profile showed cache misses on counter rows and previous states
instead. Transparent huge pages made no difference above the noise.

## What failed

- **A per-track delay estimate.** It gained 0.02 bits on the relay and cost up to 0.2 on the files, because a mean of
  times that are uniform in the window is mostly noise. Removed.
- **New counter rows that inherit from a coarser context.** No gain (0.02 worse on air). Removed.
- **Choosing the time predictor by mean absolute error.** Rare slips of 1 s hid an exact period. The choice now compares
  logarithms, and whole seconds have their own predictor: the trams' time at `fine` fell from 2.5 to 0.27 bits.
- **Weakening the along-track correction under noise.** It gained 0.01 bits with radar noise and cost 0.5 on real
  aircraft at `fine`. Removed. Slower filters for radar gained 0.02 and cost 0.07 on air.
- **Checking only the final byte of a frame.** A decoder that reads garbage stops consuming input at the zero padding,
  so 58% of damaged frames passed. With an 8-bit end marker the test rejects more than 95%.
- **One row limit for all contexts.** At full scale the course table filled before the first catch-up, whose contexts
  then shared the overflow row: 10.6 bits per course instead of 7.7. Primary contexts now have reserved rows.

Trained priors were not built. A relay's stream costs 1.1 bits more in its first 20 s, partly because each track's period
is still unknown, which no prior helps. They would help short files most.

## Calibrating the generator

The first generator, with plausible GPS noise, cost 9.9 / 7.0 / 7.3 bits: too easy. Noise, jitter and misses were raised
until each domain exceeded the recorded file by about 0.1 bits at `standard`. The comparison is strict, since the files
pay for learning and the generator does not. Hot tracks have the same measurement noise as the others. The codec's
constants were tuned by coordinate descent on the three files and on seed 5; published figures use seed 1.

## The benchmark's columns

| Output | Meaning |
| --- | --- |
| `header` to `course`, `sum` | Bits per update, without first states and frame ends |
| `new_trk` | Bits per first state |
| `payload`, `compact` | All bits per update, including the updates that compaction merged away; the fraction of those |
| `enc_ns`, `dec_ns` | Processor time per state. Short files mostly measure the JIT compiler. |
| `entropy of its noise` | The bits that the stated noise would cost if the decoder knew every true position and velocity |

# A cheaper full model, and why the mirror stays

## Problem

The worst post of `brigade` must use 0.25 core, and used 0.7. Its relay's stream took 0.11 core, its mirror 0.10, and the logs' decoding 0.035.
A radio has no bits to spare: 1% more costs it about 40 ms of p99.

**Result: the full model takes half of the processor time at the same bits. That misses "several times", and the mirror was not deleted.**
No stored format of a release depends on the codec. Their logs and checkpoints hold plain states, and the track history is new in 0.4.0.

## Method

A scratch program replayed the frames that a real relay had encoded in the simulator, with 60,000 tracks. Old and new codecs got the same frames.
Times are thread CPU time per state with a post's compiler options, on a machine whose cores all had a busy sibling. It ran about two instructions
per cycle at best, and a load from outside 4 MB took 130 ns. Evicting the caches between frames added only 3 to 6%, because a replay's own data already does.

| Bits per state, first states included | Old | New |
| --- | --- | --- |
| `brigade`, 38 s with a takeover | 12.25 | 12.22 |
| `field`, the same | 15.22 | 15.01 |
| `field-no-accuracy`, the same | 18.53 | 18.40 |
| `brigade-radar`, the same, on half of the tracks | 20.90 | 20.43 |
| `brigade` and `field`, 58 s without a fault, before the lag followed shards | 12.12, 14.71 | 12.09, 14.75 |
| `brigade` and `field`, seconds 30 to 55 of the first load | 13.72, 25.12 | 13.80, 24.94 |
| Recorded ADS-B, trams and AIS from an untrained model, without first states | 11.74, 10.27, 9.86 | **11.81, 10.49, 10.13** |

The constants were tuned on these replays and files, so only the runs in [where-the-time-goes.md](where-the-time-goes.md) are independent.
**The short recordings cost 0.6 to 2.8% more.** I attribute that to one context per symbol, which learns more slowly than a sum of three. The generator is unchanged, and its
land tracks now cost 0.17 bits less than the trams.

| Time to encode and decode | Old | New |
| --- | --- | --- |
| Full model, `brigade`, three runs at the same time | 4.66-4.70, 4.45-4.49 µs | 2.46-2.48, 2.50-2.53 µs |
| Fast model, shard logs in 50 ms frames with evicted caches, one run | 1.21, 1.08 µs | 1.35, 1.10 µs |

| Cores per stream on real posts of `brigade`, one 30 s profile each | `1c7319c1` | `39c05244` |
| --- | --- | --- |
| A relay's encoding | 0.094-0.103 | 0.062-0.068 |
| A mirror's decoding | 0.089-0.094 | 0.067-0.070 |
| A radio's decoding | 0.088 | 0.061-0.069 |
| The logs' decoding at a plain post | 0.033 | 0.029-0.035 |
| The track history at a radio | 0.028 | 0.018-0.020 |

The second host withheld 6% of its time, and the fan-out took 1.65 times as long there, so these figures probably understate the gain. Loads of
the distributions' rows are a quarter of that profile, although a frame prefetches the frequent ones.

## The design

| Part | Before | After |
| --- | --- | --- |
| A field | About 4 binary decisions, each a sum of 3 weights in hashed rows | One of 15 symbols, from the counts of one row that the mean and scale index |
| A track's predictors | 43 ints and a schedule of 5 | 39 halves of floats, a schedule of 4 ints and a wake time |
| Which tracks have changed | A flag for each track of the group, 11 per update | A scan of the wake times without a branch, and flags only for tracks that are due |
| Weights of the predictors | Gradient descent on every fourth sample | A Kalman step on ever fewer samples, down to one in 128 |
| Epoch and owner | The rank among recent pairs | The newest pair of the track's shard |

The first version took 2.5 µs against 4.3, and 2% more bits. Removing features gave 1.9 µs. Winning back the bits cost that gain again.

| Change, by itself | Bits |
| --- | --- |
| Owner by shard: exceptions in 38 s with a takeover, `brigade` and `field` | 0.07 to 0.005, and 0.44 to 0.22 |
| The same for a first state | 4 to 6 fewer |
| Quarter octaves of the scale, in rows that split once they have data | -0.17% and -0.10% |
| The rate follows a manoeuvre faster; the last change scales with the interval | -0.13% and -0.05%; -0.02% and -0.12% |
| A speed returns to the mean of its domain | -0.08% and -0.06%; trams -0.31% |
| A flag for the change that stops an object | Trams -1.3%, others within 0.1% |
| An irregular report is coded within its window, without a regression | AIS -1.7% |
| The sender states its [hold](radio-previews.md), instead of setting the frame's clock back | See below |

## What failed

- **My estimate of 0.4 µs.** One scalar field takes 125 ns in a loop by itself with everything in the cache, and an update has the equal of about ten.
  The profile is flat: scalars 18%, learning 17%, the change set 17%, time and version 21%, position 10%, first states 10%. Learning falls as rows mature.
- **A due time that contains the lag.** The error was then learned one period after the estimate was used, and the estimate oscillated by 1.5 s: 2 bits.
- **Tuning on one schedule.** With a clock that an overloaded sweep had set back, the new model took 17.1 bits and the old 15.0, because it learned lags from
  held tracks. With the hold in the header, both take 15.4.
- **A flag for "no change" that did not remove 0 from the alphabet** cost 0.35% without stated accuracies.
- **More contexts per row,** such as the interval or the last residual, gained at most 0.08%. Each of 30 features gained at most 0.3% on the loads.
- **Preallocated rows** would take 6 MB per stream, and a radio among radios has many streams.
- **A binary search in the fast model's tables** removed an index of 124 KB, and gained no time.

Not built:

- **One model.** Logs would take over twice the time, and a follower could no longer start from the tracks' last states. The codec therefore has no fewer lines.
- **One pass over the frame for each field.** A scalar takes 190 ns within an update and 125 ns in its own loop, so that would gain at most a third.

## The mirror

| Option | Cost |
| --- | --- |
| A new relay rebuilds the last states, and all ends reset the predictors | Measured on the replays: 109 KB more under `brigade`, of which 75 KB in the first 10 s, and 86 KB under `field`. That is 3 to 4 s of a radio, against a target of 3.5 s for the whole loss. Keeping the shared tables saves only 4 KB. The relay also sends states [before their commit](radio-previews.md), which no replica has. |
| The backup stores frames, and decodes from a checkpoint when it is needed | A checkpoint has 4.9 MB. One every 30 s is 1.3 Mbit/s, and the replay would stall the radio for up to 1.2 s. By estimate, encoding and sending it takes as long as the decoding that it saves. |
| The backup decodes every frame | Kept, at half of the cost |

A mirror's start fell from 6.4 to 4.9 MB, through the smaller variables and Deflate. Its output depends on the native library, which `core` must not use, so `ByteCoder` replaced it. On the models of two tests, that leaves 56% of the bytes and Deflate 48%; the whole start was not measured again.

In the simulator, a relay among 8 satellite posts was killed 66 s into the brigade load (seed 3, one run each). The radio's longest saved-to-shown time was
5.6 s at `1c7319c1` and 3.8 s at `02ddb8b9`, which also has the previews and other changes. **That misses 3.5 s.** The run has no time series, so the
remaining cause is not measured; [relay-change.md](relay-change.md#a-loss-at-brigade-load) has the earlier account.

# Scheduling a radio that cannot carry every version

## Problem

At brigade load a radio may use 12 wire bits per saved update, with a p99 of 2 s. With radar noise it must show watched
tracks within 2 s and all within 6 s, although a state then costs over 20 bits.

Figures are from virtual time, seed 1, one run each; the runs are deterministic. *Cluster* runs use whole posts on the
reference links. *Relay* runs use one real relay stream and a model of the link (2.5% loss, 480 ms per retransmission);
its p99 was within 0.15 s of the cluster run for the same code in two comparisons, and 0.5 s lower in a third that ended
50 s after the warm-up. Both were scratch programs and are not committed. `StreamLagBenchmark` replaces them: it runs
the real link layer, and gives 1.63 s and 233 kbit/s at brigade load.

## Where the bytes go

One radio's downlink at brigade load, bytes per second, in a cluster run: picture 26,800; Ethernet, IP, UDP and
encryption 1,330; results of its own reports 700; link headers 410; log acknowledgements 230; the rest 120. Only the
picture is worth optimizing. Of a saved-to-shown p99 of 1.7 s, 0.52 s is propagation, about 0.1 s is framing and queueing,
and the rest is the wait for a pass plus one retransmission.

## Options

| Step | Brigade: wire bits, p99 | Radar: p50, p99, watched p99 | Run |
| --- | --- | --- | --- |
| sweep as fast as the link allows (first, easier generator; one radio) | 12.6, 1.34 s | | cluster |
| at most one sweep per 500 ms; 800 ms (same generator) | 9.8, 1.65 s; 9.4, 1.68 s | | cluster |
| calibrated generator, 400 ms, one sweep per priority under overload | 12.5, 1.42 s | 3.04, 7.08, 2.21 s | relay |
| hold times, one pass for all priorities | 12.16, 1.64 s | 1.91, 6.69, 1.70 s | relay |
| codec: lag per track, usual step as a context, sender's clock | 11.72, 1.72 s | 1.43, 6.24, 1.60 s | relay |
| hold time frozen during a burst of new tracks | | 1.34, 5.70, 1.59 s | relay, twice as long |
| codec: lag per class of tracks; reserved share | 11.57, 1.67 s | 1.39, 5.68, 1.76 s | relay |

A sweep with period T sends a track that reports every P < T once per T. Holding it until the last report that fits the
same deadline sends it once per P x ceil(T / P), and sends tracks with P > T at once. That is why the median falls by half
while the p99 falls too.

## What failed

- **Hold times with the unchanged codec.** The change set rose from 0.6-3.0 to 3.3-4.1 bits per state, because its model
  expected every report to be sent. Most of the gain was lost until the model knew each track's usual step.
- **A lag per track.** It saved 0.5 bits at brigade load, where forwarded reports arrive 330 ms later than others, but cost
  0.3 bits on the recorded air and sea files. Sharing it by owner, domain and kind of id saved 0.76 bits and cost 0.06
  and 0.03.
- **Shorter passes** (300 ms): 13.58 against 13.32 bits per state. **Longer passes** (550 ms): 12.57 against 12.78 bits, but
  the p99 rose from 1.72 to 1.80 s.
- **An integral controller without a freeze.** The first load of 60,000 ids drove the hold time to 17 s, and it took a
  minute to return. After an outage it still overshoots: unwatched tracks had a p99 of 5.5 s half a minute later, and 3.1
  to 3.5 s once an idle link lowers the time faster.
- **Weights alone.** With 600,000 tracks the first load outweighed watched tracks for over a minute. They now have a
  reserved third: watched p99 1.67 s (relay run, 50,000 reports/s, 1% watched).

## Margin at brigade load

Real runs missed both latency targets in two of three seeds, at 12.07 bits. A simulation of all 24 posts, with the kill
and the restart, reproduced that: 1.70 to 2.10 s on seven radios and 2.97 s on the eighth, at 11.94 to 12.19 bits.

| One radio's downlink | Bytes/s | Bits per update |
| --- | --- | --- |
| picture | 26,778 | 10.88 |
| Ethernet, IP, UDP, encryption (24 datagrams) | 1,564 | 0.64 |
| results of its own reports | 721 | 0.29 |
| link headers | 441 | 0.18 |
| log acknowledgements | 233 | 0.09 |
| link acknowledgements, duplicates, votes, status | 221 | 0.09 |

By estimate, the p99 is 0.34 s from the standby to the relay, 0.27 s on the radio with its queue, the wait for a pass, and
about 0.35 s behind a retransmission: a loss stalls the ordered stream for 0.5 s, and there is one every 2 s. The unused
13 points of compaction cannot be spent. The busiest 1% of the tracks already give 17, and the others report less often
than the target.

The next figures replay one relay's recorded input, 70 s with the kill and the restart, through the real stream and link
layer (a scratch program, one deterministic run each). It gives about 0.1 bits less than the whole cluster.

| Step | Shortest pass, hold | Saved-to-shown p99 | Wire bits |
| --- | --- | --- | --- |
| send in the last pass within the hold time | 330, 750 ms | 1.55 s | 12.17 |
| | 400, 900 ms | 1.59 s | 12.02 |
| | 470, 1,050 ms | 1.89 s | 11.85 |
| one pass per hold time | 540, 750 ms | 1.72 s | 11.98 |
| the codec's changes, with a lag offset per track | 400, 900 ms | 1.67 s | 11.67 |
| | 330, 750 ms | 1.54 s | 11.74 |
| chosen | 360, 800 ms | 1.54 s | 11.76 |

The old rule held a track for 550 ms and then waited for a pass, so the wait doubled when a takeover lengthened the
passes. The eighth radio probably had a false congestion event, which a later run showed: see [link-rate.md](link-rate.md).

The whole simulated cluster, over the same 70 s, then gave 1.69 to 2.05 s and 11.84 to 12.00 bits on its eight radios. One
real run of 100 s gave 2.13 s, 2.76 s from the submission, and 11.95 bits. Its late updates are those of about 8 s after
the kill, so runs shorter than the scenario's 300 s overstate the p99. Neither aim, 1.6 s or 11.5 bits, is reached.

With radar noise and 21% watched, all tracks have a p99 of 5.91 s after the first of the codec's changes and 5.72 s with
the rest, where watched tracks have 1.69 s. Holding watched tracks for 1,150 instead of 900 ms gained 0.08 s by itself.
The whole cluster, with 22% watched and the first of the codec's changes only, gave 6.34 to 6.59 s, and was not run again.

What failed:

- **Sending each change at a fixed age of its observation.** On 6 posts it saved 0.67 bits, and I credited the removed
  jitter. Nearly all of it came from tracks whose path is 300 ms shorter than that of their class. On 24 posts it saved
  0.11 bits for 55 ms, as a longer pass does. A per-track offset in the codec saved 0.4 bits on 6 posts with no delay.
- **A clock on the 100 ms grid of the observations**: 0.07 bits worse than without.
- **The measured pass in the hold rule, without a limit.** An overload then stopped all holding and never ended: watched
  p99 3.3 s.
- **With radar noise:** passes of 480 to 700 ms, equal hold times for air tracks, and other controller gains all stayed
  within 0.2 s of each other.

## Replacing a relay

A silent relay was replaced after 3 s in which another post counted as usable. That post's own timeout is 4 s, so the
rule could not be shortened: it would have taken the radio's own outage for the relay's. The time now advances only with
datagrams from other posts, and 0.7 s of it suffices. `RelayFailureTest` covers outages from 0.5 to 20 s.

## Trade-off

Holding is preferred to the plain sweep on every figure except processor time: more passes mean more change flags. The plain sweep remains as the behaviour for overdue tracks and for links that
are not busy.

## One deadline scheduler

This section replaces the design above. Hold times needed a controller, two modes and about 20 constants, and recovered slowly from a disturbance. One
unfiltered console, or 65 filters, made every track watched, and so none.

*Stream* figures are from `StreamLagBenchmark radio standard 20000`, seed 1, one deterministic run each, before rounding by accuracy unless stated. It has no sensor names
or accuracies, so its field load is cheaper than the scenario's. Each cell is saved-to-shown p50 and p99.

| Variant | Brigade | Field, 10% watched | Radar 45 m, 20% watched |
| --- | --- | --- | --- |
| A plain sweep per class, oldest change first (chosen) | 0.88, 1.46 s at 233 kbit/s | 1.35, 2.74 s | 2.82, 6.36 s |
| Three passes per deadline; a track waits for its next expected report | 0.82, 1.53 s at 237 kbit/s | 1.10, 3.16 s | 2.35, 6.54 s |
| Plain, with hostile and air tracks as a class that is 100 ms ahead | 0.89, 1.61 s at 239 kbit/s | 1.41, 2.88 s | 2.82, 6.39 s |

Holding lowers the median, but a state then costs 0.5 to 2.4 bits more, and the targets are p99s. The old hold times are in the history at `574c381`. Hostile and air
tracks now lead only a catch-up.

In a simulated cluster of 5 or 6 fast posts and one radio at full load, with the old codec and seed 1, the whole change moved the brigade's p99 from 1.70 to 1.49 s. It left
the field's at 8.1 to 8.2 s: that load needed fewer bits, not another order.

| Change, by itself | Before | After |
| --- | --- | --- |
| Least deadline of watched tracks 100 instead of 200 ms: watched p99, field | 1.35 s | 1.28 s |
| Frames that fit one datagram instead of 1,300 bytes: p99, brigade, seeds 1 to 3, new codec | 1.45, 1.44, 1.47 s | 1.47, 1.42, 1.42 s |

I expected 70 ms from the second. The gain is within the noise of the losses.

With the new codec, the same small clusters gave these figures on the new seed 101, over 40 s without a fault:

| Load | p99 | Watched p99 | Wire bits per update |
| --- | --- | --- | --- |
| Field | 1.25 s | 1.06 s | 14.1 |
| Brigade | 1.46 s | 1.46 s | 12.1 |
| Radar 45 m | 5.85 s | 1.49 s | 12.8 |

### Fair priority

Fixed tiers by width were not built. By estimate, a first tier of a quarter of the link and a second one of a half would lengthen a catch-up with twelve
consoles from 18 to 28 s, because current tracks would keep using the link. With max-min fairness, such consoles are all wide and equal. A radio with those consoles
that was alone for 10 minutes converged in 18.4 s (cluster, seed 1).

The first version sampled the picture only every 5 s. A wide filter that arrived before the tracks counted as narrow, and delayed a narrow one by 22 s in a test.
A picture that grows by a quarter is now sampled again.

### A sensor's burst

One sensor creates 300,000 tracks with UUIDs in 15 s, and all are dropped 20 s later. The figures are those of the other tracks at brigade load, with the new codec,
from a scratch extension of the benchmark.

| Variant | p99, longest | Watched p99 |
| --- | --- | --- |
| No burst | 1.47, 2.06 s | 1.26 s |
| The burst is routine | 35.2, 36.7 s | 1.62 s |
| The burst is bulk (chosen) | 1.76, 2.81 s | 1.19 s |

A count by arrival time would take the drops of a healed partition for a burst, so the count is by observation time.

## Lanes against repairs

A loss stalls the ordered stream for 0.5 s. Both remedies are patches in `experiments/radio-loss/`; apply one with `git apply`. Stream figures, as above:

| Variant | Brigade: p50, p99, kbit/s | Field: p50, p99, watched p99 |
| --- | --- | --- |
| Retransmission (chosen for a busy link) | 0.88, 1.46 s, 233 | 1.38, 2.72, 1.28 s |
| One repair per 8 segments | 1.16, 1.85 s, 252 | 2.73, 5.90, 1.09 s |
| 4 lanes | 0.92, 1.80 s, 252 | 1.24, 6.44, 1.34 s |
| 8 lanes | 0.82, 1.87 s, 252 | 1.23, 8.82, 1.39 s |

Near full load, a sweep's duration rises steeply with any lost capacity, so repairs cost more than the stall. They stay on where under half of the link is used.

The lanes are a prototype: independent streams on their own ordered channels, which take turns. That is unfair to a lane with more load, and explains most of their p99.
The median shows their gain, at most 0.15 s. By calculation, perfect lanes would gain 0.15 s of p99, and 8 lanes 0.1 s, because 2.5% of the frames are still lost and late. That does
not pay for 8 sets of models, mirrors and positions. **The stall therefore remains on a busy radio.**

Repairs did harm on a link that had just become slow: its measured loss was high, and they displaced the picture. They now get their own datagrams only
from idle capacity. The longest delay after a fall to 256 kbit/s, with 12,000 tracks, went from 10.6, 9.3 and 11.1 s to 8.3, 8.5 and 9.1 s (seeds 1 to 3).

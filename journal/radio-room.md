# Room on a radio's downlink

## Problem

Real `brigade` runs gave radios a submit-to-shown p99 of 2.8 to 3.8 s, against 2.1 s for 0.3.0, and 12.45 wire bits per update against 12.05.
`field` gave 8 to 22 s. The targets are 1.7 and 2.7 s.

## Method

The full-scale simulator needed about 10 s of processor time per simulated second, and none of its runs was finished. Three scratch programs replaced it.

- *Accounting:* all 24 simulated posts with the radios' own load, but a tenth of the others'. It counts each datagram and message at a radio.
- *Replay:* the scenario's reports (seed 3) pass the real sequencer and a model of the fast links, and then the real stream and link layer. Other traffic
  to the radio is a constant rate. The brigade's has 70 s after the warm-up, with a takeover. It has no processor limit and no cold start.
- *Model:* a Monte Carlo model of the waits and the stalls, because a double loss occurs once a minute and decides a replay's p99.

## The regression

A radio monitored its second standby as a partner. That post sent it a heartbeat, a notice or an acknowledgement every 100 ms, each in a datagram
of its own. Tagged fields, status and bearers cost nothing measurable.

| A brigade radio's downlink, per second | Before | After |
| --- | --- | --- |
| Datagrams from posts other than the relay | 14.6, with 2,125 bytes | 4.5, with 775 bytes |
| Results of its own reports | 655 bytes | 674 |
| Notices of both standbys | 466 | 461 |
| Link acknowledgements; status; role queries | 137; 13; 21 | 85; 13; 20 |

Both runs still had role moves, so the other posts' figures are above the steady ones. The picture needs 26,000 of the 31,700 bytes, and headers 2,000.
The uplink has 18,000 bytes: 4,000 of direct copies, 1,800 of logs, 1,200 of forwarded reports, 2,800 of repairs and 7,500 of headers. It is no bottleneck.

The lost 4% were most of the link's spare capacity. That mattered less in the steady state than for **the first load, whose end decides the p99 of
both scenarios**: it takes about 60 s, as does the warm-up.

## Changes

| Replay, each change added to those above | Brigade p99, three loss seeds | Wire bits | Brigade: p99 of seconds 50 to 55 | Field: p99 of seconds 55 to 60 |
| --- | --- | --- | --- | --- |
| Before | 2.25, 2.41, 2.43 s | 12.63 | 4.8 s | 6.2 s |
| The second standby sends every 500 ms while the relay is healthy | 2.03, 2.05, 2.03 s | 12.23 | 3.6 s | 5.4 s |
| Coordinates are truncated to the largest step within the error bound | | | | 4.5 s |
| Forwarded shards are swept twice as often, and waiting creations are sorted by id | 2.00, 2.00, 1.92 s | 12.42 | 2.9 s | 2.8 s |
| A sole sensor's first load is no burst (an experiment, see below) | | | 2.2 s | 2.4 s |

- Truncation to n units errs by at most n - 1, so a step of half a deviation was too small: radars of 10 to 45 m were hardly rounded. The bounds of half
  a deviation and of 4% added error still hold. The field's positions fell from 6.8 to 6.0 bits per state.
- Sorting lowers the brigade's ids from 19 to 11 bits. By itself it ended the field's first load about 2.5 s sooner.
- The separate sweeps cost 4% of the p99 under `brigade-radar`, so the experiment has none under a lasting overload.
- Repairs on a long path cover 900 instead of 420 ms. The longest lag of `LagLimitTest.busyRadioLosesDatagrams` over six seeds fell from 2.35 to 1.86 s.
  The experiment first brought 2.3 s back. Repairs that were owed from the first load then filled the link, so a rise of the delay looked like a queue and
  lowered the rate. With at most one owed repair on a long path, twelve seeds have 1.23 to 1.90 s.

| Replay, saved-to-shown p99 of all and of watched tracks | Before | After |
| --- | --- | --- |
| `brigade-radar`, seconds 90 to 150 | 6.16, 1.51 s | 5.99, 1.59 s |
| `field-no-accuracy`, seconds 60 to 150, which include the first load's end | 5.45, 0.97 s | 4.20, 0.99 s |

## The experiment

`experiments/first-load-is-no-burst.patch` (base `65cb79c0`) has the last change of the table, the limit on owed repairs, and one sweep under a lasting overload.
With it, `RadioBrigadeTest.partitionViolatesNoPromiseIfNoHubBecomesAStandby` finds a stalled shard. That test passes without either the first load's change or
the limit. The stall was not traced, so the patch is not in the product. All other simulator tests passed with it.

## Real runs

`brigade`, seed 3, 120 s, on 32 cores. `9b9966be` has all changes but the experiment.

| Build | Radio p99; p50 | Saved-to-shown p99; longest | Wire bits |
| --- | --- | --- | --- |
| 0.3.0, one run | 2.04; 1.27 s | 1.48; 2.15 s | 11.92 |
| `9b9966be`, two runs | **2.65, 2.40**; 1.31, 1.30 s | 2.08, 1.85; 3.20, 3.28 s | **12.34, 12.36** |

That is still worse than 0.3.0. The longest lags suggest the end of the first load, which led to the experiment, but the runs kept no time series.

## The distance from 1.7 s

A forwarded report reaches the relay after 1.0 s, and the radio hop takes 0.22 s. A loss stalls the stream for 0.47 s, and 2.5% of the datagrams are
lost. That is 1.69 s without any wait for a sweep. The model gives the 99.2th percentile, which leaves the rest to a takeover.

| Sweep of forwarded and of home shards | Retransmission | Each retransmission twice | One repair per 8 segments |
| --- | --- | --- | --- |
| 500, 500 ms | 2.08 s, +0 bits | 2.04 s, +0.3 | 1.87 s, +1.5 |
| 250, 500 ms (chosen) | 1.90 s, +0.2 | 1.87 s, +0.5 | 1.74 s, +1.7 |
| 150, 450 ms | 1.84 s, +0.6 | 1.80 s, +0.9 | 1.69 s, +2.1 |

The link has 0.4 bits to spare. **1.7 s and 12 bits are therefore both missed:** the first needs a sixth more capacity, and the second would cost 0.18 s.

## What failed, or was not built

- **Starving frequent tracks in a backlog**, so that they compact, and the opposite, **keeping them current.** Neither ended the first load sooner.
  Nor did holding without a limit, sorting the whole queue, or a longer deadline for watched tracks.
- **Codec contexts** for the domain and for young tracks, and the period as the predictor of compacted steps: at most 0.04 of 12.2 bits each. Arrivals
  without any jitter would save 0.2 bits. By calculation, a perfect model of the report times would save 0.4 more.
- **Lanes** would gain about 0.1 s by calculation, and need a model, a mirror and positions for each lane.
- **Entries ahead of their commit** would gain 0.3 s. Owners would send their logs to every relay, and each takeover would have to undo the dictionary.
- **Shorter results** (0.05 bits), **shorter notices** (0.05) and **batches of 200 ms at a radio owner** (0.09), all by calculation.
- **Wrong guesses.** I first took the result and notice sizes for versions with a generation, but messages share a length prefix. A field cluster of 8 posts gave a radio
  three times its usual reports, and so said nothing about `field`.

# One encoded log per shard

## Problem

At `574c381` each stream had its own dictionary, so only its source could continue it. A change of standby took seeding, forks, groups and
merges; a cut path took 2.7 to 3.6 s to bypass; and a standby sent its shards to every fast post, so one busy shard filled its uplink.
This design replaces those of `shared-streams.md` and `standby-change.md`, whose code is at `574c381`.

All figures are simulated on reference links unless they say otherwise. "Before" is the same tree without this change.

## What followers share

| Option | Result |
| --- | --- |
| Pass slots and models on with every transfer of a shard | Not built: proposals, handoffs, merges and the disk would all carry them, and a radio owner would send about 8 KB more |
| Restart the codec at each epoch start from the live tracks alone | Chosen. Ownership's transfers do not change, and a digest in the first entry verifies the base |

A snapshot within an epoch still needs the models. Catch-up of one of 16 posts, 60,000 tracks, 10,000 reports/s, one seed:

| Codec restarts | After a restart of the post | After 30 s cut off |
| --- | --- | --- |
| Before | 2.0 s, 570 KB | 1.75 s, 312 KB |
| At epoch starts; models reset above 12 KB | 2.95 s, 1,268 KB | 2.3 s, 1,393 KB |
| Also at each digest, and above 4 KB of models; slots as runs | 2.5 s, 772 KB | 1.45 s, 871 KB |

Restarts by model size were then found to cost too much. Bits per update of one shard with 1,500 tracks and 50 ms batches, without 1.9 to 2.5 of headers:

| | Brigade mix: first 15 s; later | Field mix, before rounding by accuracy |
| --- | --- | --- |
| No restart | 30.8; 17.5 | 52.4; 28.5 |
| By model size | 34.6; 17.7 | 66.3; 30.9 |
| Every 16 KiB plus 16 bytes per track (chosen) | 31.1; 17.8 | 52.8; 29.9 |

With the last rule, four restarts among 12 posts took 2.5 to 2.7 s and 650 to 985 KB, against 1.9 to 2.0 s and about 520 KB before. The models are the extra bytes. The transfer
also pauses for a round trip after about 700 KB, perhaps at the link's window; that was not confirmed.

A snapshot sends changed tracks in full, because the source does not
keep the follower's old states; the old private dictionary needed a third of the bytes after a short outage.

## Forwarders

A fifth of the division's reports is about 0.7 Mbit/s, or 50 Mbit/s for 71 followers. Forwarders that each serve some followers would number about 20, and
the owner cannot send 20 copies. Each entry therefore goes to one forwarder, which sends it to all, as in SplitStream.

One shard with 40,000 reports/s among 72 posts, beside only 4,000 other reports/s; the division's whole load was too slow to simulate:

| | Busiest uplink | Saved-to-shown p99 of the worst post; maximum |
| --- | --- | --- |
| Steady | 69% | 1.2 s; 1.2 s |
| A forwarder is killed | 76% | 1.6 s; 1.6 s |
| The standby is killed | 46% | 4.5 s; 4.6 s |

The window is 5 s, so one batch is 1% of it. The last row is probably the batch that only the killed standby had shown, which waits for the next
installation; that was not confirmed. The owner also failed 15% of the reports of those 8 s, since its unsaved backlog holds 2 s of this rate.
Two other guesses were wrong, on 30 posts: new loads at each grant changed nothing, and a token bucket for the standby
(`experiments/standby-token-bucket.patch`) left the maximum at 4.5 s and raised the busiest uplink from 65% to 81%.

On 2 Mbit/s links, which get no repairs, a lost forwarder gave a p99 of up to 2.2 s. The test uses 3 Mbit/s.

## Sources

Longest saved-to-shown after one path is cut, in one or both directions:

| | Between two followers | Within a pair |
| --- | --- | --- |
| Before | 2.9 to 3.6 s | 2.1 s |
| A substitute while the primary is overdue | 1.5 to 1.9 s | 2.8 s |
| It stays until the primary delivers; a standby with a silent owner takes one | 1.4 to 1.6 s | 1.3 to 2.4 s |
| Forwarders also send to the standby, which may be replaced | 1.4 to 1.9 s, once 2.5 s | 1.2 to 1.6 s |

The 2.5 s was a loss on the rerouted path, so a primary that sends nothing for 1 s now counts as silent too. In one run of six real posts, two double
relocations and a one-way cut gave at most 1.7 s.

## Overload

The first run on 96 machines collapsed under the field mix: the cold start exceeded every link, and each post then added 300 to 1,000 fetches and 7 substitutes a
second. Four changes followed, which were not measured separately: no fetch of ranges that the source has yet to send, a wait that grows with duplicates, no substitutes
when many primaries are late, and forwarding only above 1.2 times the mean load. `scale.md` has the later runs.

## Brigade

One shortened run (20 s and 40 s, seed 1) of the first version, before and after: satellite submit-to-shown p99 1.37 and 1.41 s, saved-to-shown p99 0.53 and 0.57 s,
takeover 1.96 s and standby replacement 2.49 s in both, 100 wire bits per update in both. The restarted post converged in 3.6 and 5.3 s, which led to the smaller snapshots above.

A post that falls to a radio's rate now offers an inventory instead of past states. Its longest lag over five seeds is 9.0 to 10.5 s, and was 9.2 to 10.2 s.

## Radios that are cut off together

States from a relay have no index bound, so each new subscription between radios sent them all again. A subscription now carries a digest. The source skips its
tracks only if it is also not ahead, so skipping never advances a watermark. Four radios with 60,000 tracks agree after 90 s and then send 37 kbit/s each; before, they stayed at about 200.

## Long steps

With one shard of 85,000 tracks on a busy machine, an epoch start takes 50 to 120 ms at each post and 120 to 300 ms at the new owner, and a snapshot 70 to 120 ms at each end. Sorting by id hash
and sorting snapshots in blocks removed the longest sorts. The rest visits every track once and was not sliced; `whole-shard-work.md` continues from there.

## The invariant

`ShownOnlyWhenSaved` first required two disks to hold the shown state itself, and failed on correct runs: a new standby stores the compacted shard, while followers
replay every version before it. It now accepts a state that follows from the shown one. It finds `commit-covers-other-chain.patch` within 400 seeds.

## A restarted post

The pause in the transfer was not the link's window. Every peer was offered half of the downlink, so their snapshots overflowed its queue. Before that,
the peers spent a round trip on offering a session, and meanwhile sent 400 KB of the old one. Three restarts among 12 posts with 60,000 tracks, seed 1:

| | Until every shard is shown, s |
| --- | --- |
| `1e74324` | 2.8, 2.5, 2.0 |
| A post discards its session when a silent peer opens another | 2.1, 2.0, 1.4 |
| Peers without a measured round trip also divide the downlink | 1.7, 1.6, 1.7 |

In one real `brigade` run (`11a576c`, seed 31) the restarted post converged in 5.0 s, including the start of its JVM. `574c381` took 5.2 to 5.6 s on seeds 21 to 23.

## A busy shard under the whole load

72 satellite posts and 200,000 reports/s, a fifth of them in one shard, with windows of 8 s. `BusyShardBenchmark` runs this.

| Tracks; seed | | Busiest uplink | Saved-to-shown p99 of the worst post; maximum |
| --- | --- | --- | --- |
| 150,000; 1 | Steady | 78% over 2 s | 0.93 s; 1.85 s |
| | A forwarder is killed | 86% over 2 s | 1.71 s; 2.01 s |
| | The standby is killed | 99% over 2 s | 2.07 s; 2.08 s |
| 600,000; 31 | Steady | 77% | 0.95 s; 1.28 s |
| | A forwarder is killed | 79% | 1.51 s; 1.91 s |
| | The standby is killed | 75% | 1.74 s; 1.82 s |

In the third row the shard paused for the vote, and 60,836 reports failed. Its measured rate probably fell meanwhile, so that the new standby got most entries.
The rate now falls four times more slowly than it rises; the run with 600,000 tracks (`11a576c`) includes that, and its gain alone was not measured.
That run did not accept 0.45% of the steady reports, which is not explained, and 2.9% of those in the 12 s after the loss of the standby.

## Two posts change their addresses

The simulator has no addresses. The test makes both posts unreachable for 600 ms and cuts the path between them for good. That gave 2.1 s: after its own
outage all of a post's primaries are late, which counted as overload and cancelled the substitute for the cut path. Keeping an existing substitute gained
nothing at the worst post. A silent path now gets one unless many are silent. Eight of ten seeds then gave 1.5 to 1.8 s, and two still gave 2.1 and 2.2 s.
One cut path gave 1.2 to 1.9 s on the same seeds.

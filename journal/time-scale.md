# The slow post of a large cluster

[The earlier runs](where-the-time-goes.md#division-after-those-fixes) of 96 posts had a worst p99 of 18 s at 200,000 reports/s and 70 s at 300,000.

## The question for 96 machines

Five posts with 150,000 reports/s on the shared machine with 32 cores gave no answer. Its load average was 130, the posts saved a seventh of the
load, and applying the logs was a third of the protocol thread. Five posts also lack the work that grows with 95 peers and 228 shards.

What does the protocol thread of a post with half the speed spend its time on at 300,000 reports/s and 96 posts, and which part of that can
other threads take? All earlier profiles are of posts that kept up.

## The present code, and the first change

One run of `division` at 300,000 reports/s on 78 virtual machines of 8 cores, with 80 s after the warm-up of 60 s. Each fast post shared a machine with its agent and a link
emulator. Half of the posts ran `112a7c4d`, and half the first version of the changes below. Three of each were stopped for 5 ms in every 10, which halves the speed of all their threads. The hosts
withheld a further 1 to 45% of the processor time. The profiles are of 25 s.

| | Limit | `112a7c4d` | `112a7c4d`, half speed | Changed | Changed, half speed |
| --- | --- | --- | --- | --- | --- |
| Saved to shown, p99, s | 0.3 | 1.1 at the median post; 24 at the worst | 58; 61; 61 | 1.1 at the median post; 2.5 at the worst | 2.0; 5.3 |
| Updates applied per second, of 284,000 | | 284,000; 134,000 | 55,000 to 82,000 | 284,000 | 283,000; 258,000 |
| Protocol thread, cores | 0.5 at half speed | 0.58 to 0.84 | 0.37 to 0.47 | 0.56 to 0.83 | 0.42; 0.44 |
| Of that: decoding and compacting, % | | | 18 | 8 | 0 |
| Writing compacted updates as whole states | | | 13 | 0 | 0 |
| The rest of applying | | | 10 | 29 | 33 |
| Snapshots | | | 7 | 0 | 0 |
| Requests, owners and standbys | | | 15 | 20 | 28 |
| Datagrams and their encryption | | | 9 | 15 | 13 |
| A radio's mirror; placement | | | 4; 4 | 5; 3 | 7; 3 |

The last posts were last because their one thread was full, and three rules made that worse:

1. **Decoding was parallel only while the post had no pressure.** A host that withholds 27% counts as pressure, so the slow posts decoded alone, beside five idle processors.
2. **Compaction saved little.** An update that skips a version was no move, so the stored picture and the state history took it as a whole state. That more than doubled the cost of applying.
3. **The fan-out's ring held 0.2 s,** which is one cycle under pressure. At the changed slow posts, a tenth of the updates overflowed it.

Nine changed posts exited during this run, so its submit-to-shown figures and violations say nothing. A check of the new code took a started task without entries for one that uses the reader.
The simulator then ran 200 seeds with a build that defers three fifths of all turns, without a failure.

## The question for the second run

Is the worst of 96 posts within 2 s of a report's submission at 200,000 reports/s, when all run the changes? If it is not, which owners and stages make up the slowest 1%?

## The second run: 200,000 reports/s on machines that were too small

All posts ran `1ab165b3`, with seed 2 and 100 s after the warm-up. To save machine time, each had 6 cores instead of 8. That was a wrong guess: the mean use was 3.2 cores, but twelve hosts withheld 40 to 60%, and five of those machines
had under one idle core. Their agents then could not read the consoles, so four posts were 6 to 14 s late while they stated a lag of 1 to 3 s.

| Each cell: median / 90% / worst post | Floor | Measured |
| --- | --- | --- |
| Submit to saved at a fast owner, p99, s | 0.3 | 0.98 / 1.21 / 1.41 |
| The same, forwarded by a fast post | 0.6 | 1.55 / 1.68 / 2.24 |
| Saved to shown at fast posts, p99, s | 0.3 | 0.91 / 2.9 / 42 |
| Submit to shown at fast posts, p99, s | 0.9 | 4.3 / 4.8 / 43 |
| Violations; failed reports | | 9 stalls and 359 late results, all at one post; 1.7% |

That post's host withheld 60%, and its machine was full, which left its protocol thread 0.15 to 0.35 core. It lost its roles after 36 s and did not regain them. It then took its lag for a slow link, chose relays, renewed all of its
sessions several times, and refused its own sensors' reports. Those are 1.4% of the load, so they set every post's p99 from submission. It was current again 150 s after the start.

**A larger heap gains nothing.** The young generation stays at 40 MiB during the first load, because the heap grows only after a marking. On the shared machine, `-Xms1500m` lowered the pauses of a post with a third of
the speed from 21 to 16% of the time, and its p99 was 25 s instead of 21.

## The question for the third run

With 8 cores again, and alternating with 0.4.0 on the same machines: is the worst post within 2 s at 200,000 reports/s, and a post with half the speed within 4 s at 300,000? Does a prefetch in blocks make applying cheaper?

## `division` after the changes

Six runs on the same 78 machines, in this order. Fast posts had 8 cores, and four radios shared 6. Each run had 80 s after the warm-up instead of 180, and Kestrel was killed in the middle. "Now" is `0381f4c2`, which has other changes of this
round too. At 300,000 reports/s, four posts ran at half speed from the start, and count like all others. Clocks agreed within 130 ms.

| Each cell: median / 90% / worst post | Floor | Now | 0.4.0 | Now | 0.4.0 | Now | Now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reports per second; seed | | 300,000; 56301 | 300,000; 56301 | 200,000; 56302 | 200,000; 56302 | 200,000; 56303 | 300,000; 56304 |
| Submit to saved at a fast owner, p99, s | 0.3 | 1.12 / 1.48 / 2.5 | 1.13 / 1.24 / 1.6 | 0.60 / 1.08 / 1.6 | 0.71 / 1.08 / 1.2 | 0.65 / 1.08 / 1.2 | 1.10 / 1.22 / 1.9 |
| The same, forwarded | 0.6 | 1.74 / 1.85 / 2.1 | 1.77 / 1.89 / 2.5 | 1.29 / 1.42 / 1.6 | 1.38 / 1.48 / 1.7 | 1.40 / 1.45 / 1.5 | 1.70 / 1.82 / 2.2 |
| Saved to shown, p99, s | 0.3 | 1.03 / 1.95 / 23 | 1.47 / 1.99 / 43 | 0.76 / 0.79 / 3.3 | 0.79 / 0.83 / 6.2 | 0.79 / 0.83 / 2.7 | 0.99 / 1.26 / 8.2 |
| Submit to shown, p99, s | 0.9 | 2.31 / 2.98 / **24** | 2.57 / 2.96 / 44 | 1.59 / 1.62 / **3.9** | 1.71 / 1.74 / 6.7 | 1.71 / 1.74 / **3.3** | 2.07 / 2.25 / **8.8** |
| Fast posts of 72 over 2 s at 200,000, or over 4 s at 300,000 | | 6 | 4 | 2 | 1 | 1 | 3 |
| The posts with half the speed, s | | 2.4; 2.4; **10**; **19** | 25; 27; 34; 44 | | | | 2.3; 3.7; **5.2**; **8.8** |
| What their hosts withheld besides, % | | 11; 7; 48; 43 | 15; 18; 29; 20 | | | | 14; 19; 29; 43 |
| Radios, watched tracks, saved to shown, p99, s | 0.475 | 1.75 / 3.8 / 3.9 | 1.89 / 2.1 / 3.1 | 1.33 / 1.45 / 1.5 | 1.37 / 1.49 / 1.6 | 1.38 / 1.50 / 2.9 | 1.59 / 1.91 / 8.1 |
| The start's backlog ends, s | | 39 / 40 / 44 | 0 / 17 / never | 0 / 0 / 36 | 0 / 0 / 37 | 0 / 0 / 46 | 0 / 0 / 54 |
| Violations; failed reports, % | | 4 stalls, 5 late results; 0.5 | 2 stalls; 0.4 | 0; 0.02 | 0; 0.02 | 2 stalls; 0.08 | 0; 0.09 |
| Cores at the median post: all; protocol | | 1.78; 0.57 | 1.70; 0.63 | 1.36; 0.53 | 1.29; 0.55 | 1.34; 0.54 | 1.80; 0.58 |
| Withheld by the host, median; worst, % | | 9; 48 | 12; 47 | 12; 55 | 14; 48 | 8; 49 | 14; 61 |

**A post with half the speed keeps up at 300,000.** The four whose hosts withheld under 20% were within 3.7 s, where 0.4.0 fell behind by up to half a second each second. The other four had a quarter to a third of the speed, and **miss** the 4 s.
They drain their backlog when their host allows it: one went from 21 s to 1.5 s in 30 s.

**The worst post misses the 2 s at 200,000,** by 1.3 and 1.9 s. All but one or two posts were within 1.9 s. Those were late for 5 to 10 s each, while their hosts withheld 53 to 67% over 10 s. A p99 over 80 s allows
0.8 s. On these machines 0.4.0 also had only one late post, so three runs show no certain gain at this load. The worst post of the first run lost 65 to 82% in its last 20 s. Every stall was in the home shards of one or two such posts, or of one that was slow in the first load.

**The typical post waits for propagation and retransmissions.** Its protocol thread computes about half of the time and waits for a processor under 1%. Its links are 54 to 77% busy.

**What stands in the way.** At 300,000, a full protocol thread spends 30% on applying, and 70% on datagrams, roles, a mirror and polling, which cannot be skipped. Applying in parallel would therefore gain at most that 30%,
and needs a lock or a join before every read of the replica. A post with under a third of the speed must also give up its roles, which it does only once it counts as impaired.

**Cost.** The decoding threads add 4 to 6% to a post's processor time at these loads. A `brigade` post receives 3,000 bytes of entries in 60 ms, so it normally decodes on its protocol thread as before. The ring takes 1.5 MiB more.

**Rejected: a prefetch in blocks of 64 states.** Half of the posts of the first run had it. In 14 profiles, applying took 0.24 to 0.37 of the protocol thread with it, and 0.24 to 0.36 without.

**Not measured:** each change by itself, other than by its rows in the first profile; a third seed at each load; and `corps-federated`. The machine time was used up.

## On one machine

Five real posts on loopback carried 300,000 tracks and 150,000 reports/s, for 40 s after a warm-up of 30 s. One ran at half speed from the 15th second. The builds alternated, but other work kept the load average between 37 and 97, and
it was lowest in the last run.

| Seed | Build | The slow post's saved-to-shown p50; p99, s | Saved reports, % | Violations |
| --- | --- | --- | --- | --- |
| 56306 | `112a7c4d` | 11.2; 12.8 | 80 | 2 |
| 56306 | `1ab165b3` | 1.0; 5.2 | 89 | 0 |
| 56307 | `112a7c4d` | 1.3; 6.7 | 92 | 0 |
| 56307 | `1ab165b3` | 0.03; 0.09 | 98 | 0 |

In the simulator, `brigade` and a tenth of `field` have the same `result.json` with and without the changes to `core` (seed 56305, 40 s after the warm-up). Those single runs took 1.5 and 7% more processor time, on the same busy machine.
`brigade` was not run on real processes for this change alone.

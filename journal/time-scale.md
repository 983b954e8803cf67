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
2. **Compaction cost more than it saved.** An update that skips a version was no move, so the stored picture and the state history took it as a whole state, at about six times the cost.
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

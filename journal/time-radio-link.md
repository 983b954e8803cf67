# What a radio receives in the 30 s after a fault

## Before the changes (`112a7c4d`)

`area-jamming`, seed 1, 24 real posts at full load, with each jam shortened to about 22 s. The machine was overloaded (a load average of 100 on 32 cores), so the
relays' iterations took up to a second, and most of the idle time below is theirs. The worst radio's saved-to-shown p99 was 29.8 s, and 4.5 s for watched
tracks, against a floor of 0.18 s for the path.

The link carries 960 kB in 30 s. *Least* sends each track only as often as a deadline of 4 s needs (9,450 states a second at 15.5 bits, and the new tracks),
in full datagrams, with the radio's own results and one short record per grant.

| kB in 30 s | Least | No fault (10 s, times 3) | Others are cut off | Its own return | Its return through a geostationary relay | Its relay is lost, without a mirror |
| --- | --- | --- | --- | --- | --- | --- |
| Picture | 590 | 756 | 692 | 525 | 480 | 489 |
| States in it, thousands | 288 | 387 | 333 | 157 | 147 | 87 |
| Headers and acknowledgements | 42 | 69 | 75 | 87 | 104 | 90 |
| Repairs and duplicates | 0 | 0 | 6 | 15 | **77** | 26 |
| Requests for its shards | 15 | 27 | 22 | **37** | 32 | **40** |
| Results of its reports | 15 | 24 | 25 | **42** | **85** | 32 |
| Announcements; grants | 1; 1 | 6; 3 | 5; 8 | 14; 14 | 7; 12 | 17; 15 |
| Copies of its home shards; unsaved facts of others | 0; 0 | 0; 0 | 0; 0 | **22**; 0 | **22**; **33** | 0; 0 |
| Notices and the rest | 5 | 18 | 17 | 12 | 5 | 17 |
| Idle, or lost on the link (20) | | 60 | 112 | 191 | 103 | 234 |

The same scenario in the simulator has no lack of processor time. It ran for the whole 300 s at a tenth of the load, with each frame padded to nine times its size.
The six radios had a p99 of 2.8 to 5.0 s. A post is exempt during its own outage and during a partition, so 1% is only 1.1 to 2.5 s' worth of updates. These were over 4 s late:

| Which updates | Seconds' worth, per event | Longest | Cause |
| --- | --- | --- | --- |
| Those of the 5 s after a radio's own catch-up | 0.2 to 2.2 | 7 s | The catch-up takes 11 to 14 s. The next sweeps take 7, 5 and 4 s, because only 8 to 20% of the link is spare. |
| Those around the loss of a relay | 1.5 to 1.8 | 11 s | They were deferred. A plain sweep would have sent them within 5 s. |

After the loss of a relay whose successor is geostationary, a radio got 42 instead of 23 datagrams a second, 23 kB of repairs, and 21 kB of announcements and grants.
Together that was 2.6 s of its link. Votes matter only in `chaos`, where proposals and their second copies took up to 23 kB.

One full-size relay and radio with nothing else on the link (`StreamLagBenchmark`, extended by outages) leave 0.01 s' worth over 4 s after a pause of 1.5 s, and 0.09 after
an outage of 30 s. So the load fits, and each second of the link that a fault takes beyond about 2.3 s makes a second's worth of updates late.

## What was removed

| Cause | Change |
| --- | --- |
| A heartbeat or an acknowledgement ignores the pacer, and carried a repair of up to 1,168 bytes. That kept the pacer closed: in `PreviewTest`, repairs had half of the link for 12 s while the picture waited. | A large repair needs an idle pacer. A backup counts the other senders before it protects its messages. |
| Grants, announcements, votes and the answers to a restarted radio repeat the same incarnations. | From cluster version 8 they are compressed against the session's earlier ones, to 40 to 50%. `Deflater` was not taken, because its output can differ between machines, and with it every simulation. |
| A radio's home shards returned 11 s after the radio, at the end of its catch-up. The copy and the requests that had waited for it took 5 s of the link. | They return once the radio announces no lag, or after 60 s. |
| Beside a copy from another post, the relay had a seventeenth of the link, so watched tracks waited for 2 to 3 s. | It keeps a quarter, as it does beside a copy of its own. |
| Two senders overlapped, and a radio then took 225 kbit/s for its rate. It stayed near 200 for 5 s. | 85% of a radio's configured rate counts as that rate, whatever the loss. |
| After a change of relay, the old one's last interval gave it half of the link again. | That interval no longer counts. |

**Not built.** When a home shard returns, the relay sends the radio's own waiting reports back to it, at the size of first reports: 14 to 18 kB. The relay could answer that
the radio should try again, but today its answer is final. Such bursts are now only compressed. Results could shrink from 9 to about 5 bytes, which is 1% of the link.

## After the changes

The builds below also have that day's changes to relays, mirrors and routes. All runs are simulated. Only deferral ([drain-order.md](drain-order.md)) and the compression
were measured by themselves; each other change has a test of its mechanism. In a cluster of 13 posts at full load, the copy's later start and the relay's quarter were among the
changes that lowered a returning radio's watched p99 from 2.6 to 1.3 s. The p99 of all its tracks was 10.6 s before and 8.3 s after, because that cluster's radios own twice as much.

`area-jamming`, seed 1, at full size for 66 s, with two jams of 22 and 42 s. The second standby's heartbeats were not yet rare beside a first standby that is no relay.

| kB in 30 s | Least | No fault (10 s, times 3) | Others are cut off | Its own return | Its relay is lost |
| --- | --- | --- | --- | --- | --- |
| Picture | 590 | 720 | 709 | 683 | 693 |
| Headers and acknowledgements | 42 | 63 | 81 | 87 | 90 |
| Repairs and duplicates | 0 | 0 | 6 | 11 | 11 |
| Requests and results | 30 | 39 | 41 | 79 | 56 |
| Announcements, grants and votes, compressed (and before that) | 2 | 0 | 8 (19) | 18 (38) | 10 (22) |
| Copies of its home shards | 0 | 0 | 0 | 19 | 0 |
| Idle, or lost on the link | | 120 | 98 | 70 | 86 |
| Saved-to-shown p99; watched, s | | | 2.0; 1.0 | 3.4; 1.4 | 3.3; 1.1 |

Some requests are counted in both of their rows. The other returning radio had 4.0 s. One radio lost its relay twice within 22 s, before its new mirrors were ready. Its new dictionary made
that **20.7 s**, and 7.6 s for watched tracks.

New seeds, at a tenth of the load with padded frames, shortened to 130 s. The cells are the worst radio's saved-to-shown p99, for all and for watched tracks.

| | 0.4.0 | `6d12904d` | Target |
| --- | --- | --- | --- |
| `area-jamming`, 56101 | 5.92; 2.68 s | **4.01**; 1.18 s | 4; 2 s |
| `area-jamming`, 56102 | 0.58; 0.87 s | 0.85; 1.11 s | |
| `area-jamming`, 56103 | 7.28; 2.04 s | 3.99; 1.32 s | |
| `chaos`, 56101 | 5.29 s | **6.03 s** | 4 s |

Seed 56102 says nothing: every jam is a partition, during which the figure exempts all posts, so under a second was measured. The others have 22 to 51 s per radio. In `chaos` every
console has priority, so the two figures are one. Its whole 300 s with seed 1 gave 5.69 s before and **4.36 s** after, with frames padded 9.3 and 8.8 times.
On 56101, the only new seed of `chaos` that was run, **the worst radio is worse than in 0.4.0**, while the median radio fell from 4.5 to 3.0 s.

**What stands in the way.** A radio has 8 to 20% to spare, so a sweep absorbs about 2.3 s of lost link before updates miss 4 s, and no order of sending changes that much.

- After a partition, the relay's catch-up can end up to 5 s after the radio has converged. In `chaos`, 0.2 to 1.1 s' worth of updates then wait for up to 14 s, against a budget of 1.2 s with seed 1.
- The return of a radio's home shards still takes about a second of its link at 24 posts.
- A lost dictionary costs 25 s.
- On real machines a relay's long iterations leave the link idle. The pacer credits 250 ms of each. A real `double-loss` on `b66ee4b9` showed no gain at the worst radio: 19 to 24 s, against
  20 to 21 s before.

**The first load** is unchanged. One relay and radio at the load of `field` have a p99 of 37 s over the first 50 s. The first states take about 100 bits each, which is 28 s of the link, and
the watched tracks' updates take another 4 s meanwhile.

**Cost.** That relay and radio have a steady p99 of 1.33 s under `brigade`, against 1.37 s before. Under `field` they have 2.69 against 2.67 s in the last 10 s of the first load, and after the
loss of a post with a pause of 1.5 s, 1.9 against 1.7 s' worth of updates over 2 s. Neither scenario was run whole.

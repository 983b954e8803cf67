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

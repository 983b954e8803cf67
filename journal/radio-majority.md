# Radios without a relay

Every figure is from one simulated run. The simulator has no transport handshakes.

## The start of a large roster

On real machines, most radios of `corps` stayed `recovering`. A third of the roster on a third of the radio rate reproduces that: of
80 posts that start over 20 s, one radio of 20 still sent 229 kbit/s into its 85 kbit/s link after a minute. The probable loop is that
each peer with unacknowledged data probes the radio, and each probe is answered outside the pacer.

| A radio exchanged with every post | Now |
| --- | --- |
| Announcements, three times in a start | Gossip carries all of them. Direct contact, which brings keys and profiles, goes to four peers a second. |
| Confirmations of each shard | The relay asks the standby. Only the answer to a request that it sent afterwards counts. |
| Grants, while it had no relay | Its fast hubs pass them on. |
| Subscriptions and reports, while it had no relay | It waits for a relay. |
| Probes | Their interval grows with the roster. |

The changes were measured only together. The 20 radios are connected after 36 s. With 240 posts that start over 12 s, all 60 are
connected after 27 s, and the busiest uplink carries 185 kbit/s over 3 s.

Radios now learn of each other later, and four of eight chose the same first relay. Each therefore breaks ties at another post.

## The budget in a partition

In `radio-brigade`, 19 radios alone save about 450 updates a second. One stream of these needs about 15 kbit/s, so one radio cannot
relay for 18. Four could, but by calculation each would need four times as long to seed its streams as the mesh does. The mesh stays.
It takes 135 kbit/s per radio, of which about 100 are the headers of 160 datagrams a second.

Repairs of small segments, inside datagrams that are sent anyway, cost 43 kbit/s more. They lower the p99 of results in the settled
partition from 1.85 s to 1.2 s. They leave less room when a partition starts and ends, and that effect was not measured by itself.

## The experiment

[A later fix](bug-radio-majority-stalls.md) has replaced this experiment. Commit `04366e2` has its changes and their tests, and passes
3,000 simulator seeds. It stayed out of the product, because `DegradedLinksTest` then measured a lag of 10.04 s against its limit of 10 s; undoing any one of
six of its link-layer changes did not help. The whole scenario, seed 1, had 22 stalls before any change, and a submit-to-shown p99 of 4.5 s at fast posts,
5.0 s at radios and 6.5 s in the partition. The rows below shorten the faults to 25 and 30 s. Each adds to the one before, and also
includes unrelated changes made meanwhile.

| Change | Stalls over 5 s | p99: fast, radio, partition, s | Failed in the partition |
| --- | --- | --- | --- |
| Fast posts follow a radio standby directly, which saves 0.55 s | 37 | 10.6, 12.8, 15.3 | 3.7% |
| Loss behind a queue counts between a radio and a fast post; reports for a pair of radios bypass the relay | 37 | 11.7, 12.1, 7.9 | 2.6% |
| That loss counts twice; a lossy radio defers; radios send each other fewer datagrams; shards move in turn | 16 | 3.3, 4.0, 2.3 | 0.01% |
| A pair of radios sends its grant to all, where many had gone to a lost relay; no second copy of control messages | 17 | 3.0, 3.7, 1.9 | 0 |
| Seeding waits for the takeovers | 0 | 2.7, 3.1, 2.9 | 0 |

The first row overloads the radios that fall to 64 kbit/s, until the third moves their roles in time. Those radios' own reports
remain late, and seeding lasts beyond the partition's tenth second.

## Radios without a quorum

Four radios that are cut off from six satellite posts with 60,000 tracks send about 200 kbit/s until the partition ends. Their offers
take longer than the trial of a source, so they start again at the next one. The patch keeps a source while offers are open. With
seed 31, the radios then fall to 34 kbit/s about 65 s into the partition.

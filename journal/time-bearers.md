# Where the time goes when every satellite link fails

This is the last fault of `bearer-loss`: eight posts on backup radios and six radio posts continue alone, with a quorum of 13.
All runs are simulated, with 24 posts, 60,000 tracks and 20,000 reports a second. They are shortened to a warm-up of 20 to 30 s with fewer repeated reports, and one jam of 25 s.
A trace counted the bytes on each link, and submitted ten alerts a second at the surviving posts.

**The lab had no figure for alerts or decisions.** It now submits ten a second beside the unchanged load, once each, and `urgent_failed_fraction` is a target of the scenario.

## Before

| Seed 1 | Half | 90% | Last | Limit |
| --- | --- | --- | --- | --- |
| A shard's first saved report | 27 s | 35 s | Over 40 s, after the return | 3.1 to 3.6 s |
| A shard's stall at the return | Not noted | 4.1 s | 11.1 s | About 2 s, as after a kill |

Of 260 alerts, 36 were saved. Of the ordinary reports, 45,000 were saved, 440,000 refused, and 72,000 ended `unknown`.

**The limit** is 0.55 s to detect the loss, 0.5 s for new sessions, 0.7 s for 15 kB of copies, 0.3 s for their acknowledgement, 0.5 s for the vote
and 0.5 s to start the epoch. Each lost datagram on that chain adds up to 1 s, and the links lose 1 to 3%.

**Who is last.** Every group has a survivor. But in 52 of 84 groups the only one is heron or petrel, the two line-of-sight posts with a radio.
Each must copy 26 shards and run 26 votes over 256 kbit/s. Their uplinks were busy all the time, with other things:

| Heron's uplink, 2 to 4 s after the jam | kbit/s |
| --- | --- |
| Transport and link headers of 260 datagrams a second, with heartbeats to ten lost posts | 155 |
| Acknowledgements and link status | 20 |
| Repairs and retransmissions | 37 |
| Control messages, mostly votes | 35 |
| Forwarded reports and their answers | 32 |
| **Copies of shards**, 200 kB in all | **4**, later 45 |

These count what the post sent, which exceeds the link's rate. Forwarded reports took 139 kbit/s of its downlink, and pictures took 80 to 150 kbit/s of the other links.
The copies began 2.06 s after the jam. Most went to posts that had always been radios, at 4 to 9 kB a shard, against 1.4 kB to a post that had followed the logs.

## Changes

Each row adds to the one above. The seeds are 1 and 2, and 3 in the last two rows.

| Change | Result |
| --- | --- |
| Lost fast posts count as silent at once, without the deferral of 1.5 s. Each post forwards only its share of an owner's downlink. | Worse: no first save before 17 s. Renewals named lost members, and copies went to the first radio that was heard. |
| Renewals wait for silent partners. Candidates are the posts that have just been fast. Votes share rounds, which wait for the copies. Ordinary reports and new streams wait for the takeovers. | Last grant after 10 s |
| A copy is delta-coded against the receiver's replica, which the sender computes from its history: 0.2 to 0.5 kB a shard. | Last grant after 6.2 s. All alerts were saved until the pictures began, then 70 to 80%. |
| Pictures between these radios take at most 35% of a link. | 184 of 201 alerts saved |
| Forwarded reports take a third of a downlink. A post without any fast peer returns to its satellite after 1 s instead of 5. | Last grant after 5.5 s, and 240 of 250 alerts saved. The longest stall at the return fell from 8.9 to 3.9 s. |
| Lost segments are retransmitted first. Before, two partners could take their path for failing, which stalled a shard for 10 s. | Alerts that failed after the first 2 s: from 13 to 6. That run also had the early alerts described below. |
| Forwarded reports take a quarter of a downlink, because headers, notices and repairs take half. | None failed after the first 2 s, and an alert's median time fell from 2.2 to 1.7 s. 6% fewer reports were saved. |

**Tried without gain.** Leaving the votes to the candidates moved the bytes to the same full downlinks. A delta copy that first asks for the receiver's position
failed from an owner to its standby, whose replica is behind its log, and cost a round trip.
Sending a shard's missed alerts at its subscription, before the seeding, showed early alerts sooner in one run. It changed nothing in a small test, so I did not keep it.

**Wrong guesses.** I expected groups without a survivor, and queues filled at the old rate. There were no such groups, and the queues end with the sessions.

## After

| New seeds 56101, 56102, 56103 | 0.4.0 | Now |
| --- | --- | --- |
| A shard's longest stall in the jam, median | 27.2, 26.9, 26.8 s | 5.3, 5.4, 6.1 s |
| 90% of the shards | Over 29 s, the end of the trace | 5.8, 5.5, 7.0 s |
| The last shard | Over 29 s | 7.4, 6.0, 8.4 s |
| The longest stall that begins around the return | 7.9, 6.1, 7.0 s | 3.5, 4.4, 4.0 s |
| Alerts saved, of 260 | 20, 23, 30 | 253, 251, 242 |
| Ordinary reports saved in the jam, thousands | 35, 45, 47 | 41, 44, 39 |
| Ordinary reports that ended `unknown`, thousands | 143, 136, 119 | 11, 12, 16 |
| The lab's `shard_stall_max_ms`, seed 56101 | 40.6 s | 18.1 s |
| The lab's `failed_fraction`, seed 56101 | 0.63 | 0.61 |

The traced stalls count a saved report from any post. The lab's figure counts only the reports of healthy posts, which in the jam are the six radios, and it was still 11.7 s after the return.
The links carry no more ordinary reports than before, so their failed fraction has hardly changed. Most failed alerts were submitted in the first 2 s, but seed 56103 lost seven later.
The lab checked the history of seed 56101 only. It reported 87 unsubmitted values and nothing else. Those that it listed are the trace's own alerts, which bypass its record.

**What stands in the way.** The stalls are 1.6 to 2.5 times the limit. Heron's and petrel's uplinks are full of vote rounds, repairs and heartbeats until their last grant, and
each holds ordinary reports until then. Two surviving members in each group would remove the copies. That needs a geostationary member, at 0.5 s for each report at all other times.
A request of the first 2 s has a deadline of 4.5 s, which can end before its shard's grant.

A saved alert is shown at the other posts after 2 to 3 s in the median, but a tenth take 6 to 27 s, probably while their shard's stream is seeded.
From 35 to 45% of the refusals reach the client after more than 1.5 s, probably because one answer covers a whole batch.

**Costs.** Among these radios, heartbeats are half as frequent, so a further loss is detected after 1.6 s instead of 0.8. Ordinary reports are refused for up to 10 s while their post takes shards over.

## One post's failover

These are the times of `BearerTest` with seed 1: seven geostationary posts and 5,000 reports a second. The last shard is one whose ballot the jammed post held.

| Step | Ends after |
| --- | --- |
| The post moves to its radio, and chooses its relay | 0.52 s |
| The first phase of the vote, from the suspicion at 0.36 s | 0.96 s |
| The second phase decides the grant | 1.6 s |
| The standby confirms its role in the new epoch, in one round trip | 2.2 s |
| The relay has the shard's next as-of time | 2.55 s |
| The post has it | 2.8 s without a loss |

The posts wait for geostationary round trips, and the radio is not the limit. Seeds 1 to 6 give 3.02, 2.79, 3.39, 2.79, 2.78 and 2.89 s.
The confirmation is a fence, so I left it. A standby could instead state the time before which the grant cannot have been decided, which by calculation saves 0.3 s.

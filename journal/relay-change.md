# The 2 s during the loss of a relay or a standby

## Problem

The [independent check](promise-check.md) missed the 2 s of promise 4 in 8 of 16 single losses, worst 3.3 s, and during 2 restarts.
At brigade load, a radio that lost its relay was 8 to 12 s behind.

Simulated figures come from scratch programs that are not committed. *Light load* copies the check: 4 satellite posts, 2 radios, 540 tracks,
800 reports/s, and 12 kills, pauses, isolations or fast restarts per seed. Each loss gives one figure: its longest time from a result's
`saved_at` until another post shows that version.

## Account at light load

The parts are calculated from the links and timers; the totals are simulated medians.

| Part, in ms | Before | After | Limit |
| --- | --- | --- | --- |
| Standby to relay, with the wait for a frame: the oldest update that dies with the relay | 340 | 340 | 300 |
| The relay's wait for a frame and a datagram | up to 290 | up to 190 | 0 |
| The relay's last datagram reaches the radio | 175 | 175 | 175 |
| Silence until the radio subscribes elsewhere | 800; 1,600 after a recent stall | 350 | 100: one heartbeat |
| Subscription and first frame | 350 | 350 | 350 |
| 540 tracks in full | 300 | 300 | near 0, if the oldest go first |
| Sum | 2,255 | 1,705 | 925 |
| Simulated median | 2,268 | 1,427 | |
| Each lost datagram in these steps | 500 | about 100 | |

The sum overstates the new total, because the longest waits rarely coincide and the last tracks of the pass are not all the oldest.
Seeding is not on this path: the pass ends before the first seed. Two heartbeats instead of three would gain 100 ms, but at 2.5% loss
start a needless subscription every 160 s. A backup that started by itself would gain 50 ms, since it hears the relay over 300 ms of delay.

## Changes at light load

| Seeds 101 to 125 | Losses over 2 s, of 300 | Relay lost: median, p90, longest | Standby's last updates: longest |
| --- | --- | --- | --- |
| Before | 132 | 2.27, 3.49, 4.05 s | 3.74 s |
| After | 0 | 1.43, 1.63, 1.91 s | 1.76 s |

These seeds were new for all changes but the window of 450 ms and the choice of the hub. Without those two, 2 losses were over 2 s: one at
2.37 s, which the window fixes, and one at 2.03 s, which other random losses can bring back. Seeds 1 to 30 had one such case in 360, at 2.02 s.

Each row below removes one change from all of them (seeds 1 to 12, 144 losses).

| Without | Losses over 2 s | Relay lost: median, p90 | Other effect |
| --- | --- | --- | --- |
| nothing | 1 | 1.42, 1.50 s | |
| the backup subscription | 52 | 2.24, 2.62 s | |
| repairs towards a radio with spare capacity | 1 | 1.42, 1.75 s | longest delay around a return: median 1.18 instead of 0.81 s |
| frames every 100 ms instead of 200 ms | 1 | 1.45, 1.60 s | |
| a radio owner's publication through its next relay | 3 | 1.42, 1.53 s | its lost standby's updates: up to 3.13 instead of 1.55 s |
| publication after 500 ms of silence, before the suspicion | 0 | 1.41, 1.54 s | a lost standby's updates: p90 1.59 instead of 1.47 s |
| publication during the vote on a planned change | 3 | 1.43, 1.51 s | a lost standby's updates: up to 2.31 instead of 1.58 s |

The last case is common after a fault, when standbys return to their designated posts. Every variant draws different packet losses, so
a count of 0 or 1 is noise.

## Costs

| 160 episodes each, one radio, 300 reports/s | Relay changes, before and after | Backup subscriptions | Radio's p99, before and after |
| --- | --- | --- | --- |
| No fault, 20 s | 0, 0 | 0 | 1.12, 0.70 s |
| 20% loss for 10 s at the radio | 0, 0 | 21 | 1.91, 1.04 s |
| The same at its relay | 0, 0 | 15 | 1.93, 1.04 s |
| Outage of the radio's link for 0.2 to 3 s | 0, 0 | 146 | 3.30, 3.19 s |

Repairs use capacity that is idle (`StreamLagBenchmark radio standard RATE`):

| Reports/s | 1,000 | 2,500 | 4,000 | 6,000 | 8,000 | 11,000 | 15,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kbit/s, before | 27 | 44 | 62 | 89 | 114 | 160 | 228 |
| kbit/s, after | 53 | 91 | 105 | 119 | 137 | 172 | 227 |
| p99 in s, before | 1.09 | 1.11 | 1.17 | 1.17 | 1.18 | 1.14 | 1.13 |
| p99 in s, after | 0.71 | 0.73 | 0.90 | 1.16 | 1.13 | 1.13 | 1.12 |

With all 24 posts at brigade load (seed 1), a radio received 12.21 bits per update before and 12.19 after, as the mean over 10 s shortly
after the first load. The worst radio's uplink in the 5 s after the loss of a post that is no relay was 1.07 and 1.06 times its steady rate.

## Brigade load

The radio's link is 93% full, and the new relay's codec knows nothing. A pass over 60,000 seeded tracks at 18 bits takes 4.6 s. The offers take as long on the
uplink, beside the radio's own reports. With 1.3 s for which an update had already been held and 1.5 s until the first
frames, the limit of this design is about 7.4 s.

An account per 500 ms showed the downlink carrying 1,600 states a second instead of 13,000 for four seconds. Air tracks are urgent, so they
overtook the offers and went in full, at 150 bits, while seeded routine tracks waited. Seeded shards now go first.

| Longest saved-to-shown; 6 satellite posts, seeds 1 to 3 | Before | After |
| --- | --- | --- |
| No watched tracks | 10.4, 11.0, 11.8 s | 8.1, 9.4, 7.6 s |
| Every track watched, which already followed the offers | 8.3, 8.8, 8.4 s | 7.9, 7.8, 8.0 s |

The order by itself gave 9.2 to 7.4 s (seed 1). These runs kill the relay 67 to 71 s after the load began, and are not comparable with the
6.9 to 8.0 s of [seeding.md](seeding.md). Watched tracks still go first, seeded or not.

The 2 s are out of reach at this load. A backup that mirrored the relay's codec state would avoid the first pass, at the price of a second
full model per radio. By estimate it would still be near 3 s behind: 0.9 s of silence and subscription on top of a steady 1.5 to 2 s. It was not built.

## The late updates during a restart

They arose in the check's recorder, not in the posts. In both cases every stream was late at once, by up to 1.9 s, including a standby's own
stream, which crosses no link between posts. The `status` messages of those streams reported the usual lag (0.35 s, or 0.7 s at radios), but
were recorded up to 1.9 s after their `time`. The recorder's pause between two status requests grew from 0.5 s to up to 1.8 s, while the
requests themselves were fast. All of its threads write through one lock, and a JVM was starting on shared cores. No relay or epoch changed.
The simulator has no such delay: its longest during 300 returns was 1.77 s before the changes, and 1.19 s after.

## What failed

- **A backup at brigade load.** Its first frames came up to 1 s sooner, but in full, and the longest delay showed no clear gain: 10.4 to 9.2 s
  with 7 posts, 10.8 to 11.7 s with 24. After an outage of the radio's own link of 0.4 or 0.5 s it competed with the relay, and the lag rose
  from 2.6 s to 3.0 and 3.7 s. Large pictures therefore get none.
- **Repairs below half of the radio's link**, instead of half of the sender's share. Several senders to one radio then all sent repairs, and two
  pacing tests lost goodput.
- **The best-ranked post as the backup.** It was as fast, but three lost heartbeats made a radio exchange datagrams with a third post.
- **A window by time of saving** for the owner's publication, for appends that a retransmission had delayed. That was a wrong guess at the late
  updates of a planned change. It gained nothing in 144 losses, and was reverted.

## A mirrored backup

This replaces the backup subscription above, and [a second backup](second-backup.md) was added later. A decoder has the same state as its encoder, so a post that has decoded every record can encode the next one.

| Question | Chosen | Not built |
| --- | --- | --- |
| How a new backup starts | A copy of the models and predictors: 6 MB in 16 s for 60,000 tracks | A reset of the models. By estimate it costs the radio 5 s of its link at every change of backup. It is used above 150,000 tracks |
| When the backup continues | When the radio and the backup both miss three heartbeats | At the suspicion, which is 0.5 to 0.9 s later; or by the radio alone, which would change the relay at each of its own outages |

Simulated clusters of 5 satellite posts and one radio, seed 1. The relay is killed, paused and isolated, 30 s apart. Each loss also moves a fifth to two fifths of all
tracks to another pair, far more than among 16 satellite posts.

| Radio's saved-to-shown, over the 85 s | p50 | p99 | Longest |
| --- | --- | --- | --- |
| 60,000 tracks, before | 2.97 s | 16.5 s | 19.0 s |
| 60,000 tracks, mirror and new scheduler | 1.51 s | 4.19 s | 6.18 s |
| 6,000 tracks, the same | 0.60 s | 1.05 s | 3.41 s |
| 60,000 tracks, also the new codec and the changes below, new seed 101 | 1.21 s | 3.33 s | 5.64 s |

The radio's frames pause for 0.8 s, or up to 2.2 s if a datagram is lost meanwhile. At 60,000 tracks the link was full before, so the first sweep takes 2 to 3 s and the
backlog drains for 10 s. At 6,000 tracks, the only sampled updates over 1.6 s were saved in the last moments of the lost standby; the satellite posts showed those after 3.1 s too.

Two further changes were not measured by themselves. An overdue relay's share of the downlink is released at once; a trace showed the backup granted 253 kbit/s from its first frame.
The changes that a takeover has delayed precede the sweep, which had added 2.5 s to their 3 s.

What failed:

- A request that waited at the backup could replace a stream that the radio had opened there since. The simulator found it in one of 300 seeds.
- The backup reported its mirror as ready before it had decoded the 16 s of records that had waited for the copy.
- Leaving an unhealthy relay after 0.7 s changed the relay after the radio's own outages. The radio now leaves it at once only if it has not been overdue for 4 s.

## A loss at brigade load

With the mirror, `relay-loss` on real posts still gave 8.7 s. A sweep that has grown shrinks slowly, so the longest delay is about 1.6 s, plus all link time that
the picture has lost, plus 0.6 s for each retransmission in a row. Simulated traces of one radio's downlink, per 250 ms, showed where the link time went
(16 satellite posts, 3 or 8 radios, seed 1).

| Stage | Before | After | Floor | Change |
| --- | --- | --- | --- | --- |
| No frames, while both ends miss the relay | 0.85 s | 0.85 s | 0.7 s | None |
| The backup lacks the last record | 0.5 s more, in some losses | 0 | 0 | The first request carries that record. |
| The radio's own vote with 15 voters, and its reports to 14 owners, overflow the link. The rate estimate then falls for 2 s. | About 1.5 s of the link | About 0.2 s | 0 | The new relay runs the vote, and reports wait for it. |
| From the loss to the decision for the radio's shards | 2.8 to 3.2 s; 2.4 to 2.7 s when only delegated | 1.8 s | 1.8 s | The backup prepares the ballot when it continues the stream. |
| The lost standby's last updates reach the fast posts | 2.9 to 3.1 s | 2.7 s | Detection and three round trips | Followers subscribe at the proposed standby. |
| Those updates wait at the relay | Up to 2.3 s | One frame | 0 | They have the highest priority. Before, the shard's whole backlog had a quarter of the link. |
| Longest delay when the old relay returns from a pause | 6.7 s | 2.0 s | 1.6 s | The radio discards that session (4.7 s by itself), and a resumed process sends a radio no frames at first. |

The two "after" times of the vote and the last updates are from the run at 6,000 tracks below. The other changes were measured only together. One more came from reading the code: frames
that left while the backlog was being rebuilt moved the cursor past the oldest changes.

| Real posts on 16 cores | Longest saved-to-shown | Its p99 | Longest stall of a radio's shard |
| --- | --- | --- | --- |
| `80d1741`, seed 22 | 8.7 s | 4.03 s | |
| `8bdf845`, seed 4, 190 s: no early ballot, and frames after a pause | 4.8 s | 3.04 s | 3.97 s |
| `12b74cc`, seed 41 | 4.4 s | 2.20 s | 3.35 s |

**The 3.5 s are missed.** In the last run, the worst second of the five losses had a p99 of 4.1, 2.9, 3.5, 2.8 and 3.2 s, and the radios' longest delays were 3.5 to 4.4 s. The lab's figure is
the maximum over all radios and the whole run, so it is at least that of the affected radio.

At 6,000 tracks (24 simulated posts, seed 41), two kills and a pause stayed within 1.4 s. **Two isolations took 3.2 s, at every radio.** An isolated standby still saves and shows what is in
flight to it. No other post can know that before the next standby is installed, so this is the time of a standby's replacement, and not of the relay's.

What failed, or was not built:

- Delegating the vote without the early ballot left the stall at 3.5 to 4.0 s.
- Discarding the session does not stop a relay that was isolated. It sends about 10 kB before it learns of the new session.
- A fast owner could also prepare its ballot when its standby is overdue, for an estimated 0.35 s. A false alarm would then defeat the standby's first ballot, and slow that epoch's takeover.

The mirror made two rules of `RelaySelector` unnecessary: the fast replacement of a relay that has just fallen silent, and the timeout of one that is catching up.

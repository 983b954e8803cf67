# Several bearers per post

**Problem.** A post with a satellite terminal and a radio had one socket, one address and one rate estimate. When it lost the
satellite, it stayed cut off beside a working path. Giving it the radio's address by hand made healthy posts leave their satellites (B29).

## Design

A *path* is a pair of bearers on one network. `PathSelector` chooses one per peer, below the session, so sequence numbers,
keys and unacknowledged data survive a move. Probes on the idle paths say which work in each direction.

| Choice | Rejected option | Reason |
| --- | --- | --- |
| A path per pair of posts. | One current address per post, spread by gossip. | That was B29: one post's fallback moved everyone's traffic, and it cannot express networks that do not route to each other. |
| A whole bearer fails after 0.45 s of silence while another is heard. | Three heartbeats and a round trip per path only. | That takes over 1 s between geostationary posts. Silence from all peers at once is earlier evidence. It remains for one cut path. |
| Only probes use an idle path. | Heartbeats and votes on both bearers. | A datagram costs 64 bytes of transport alone. Ten a second to each of 23 peers would take half of a 256 kbit/s radio for ever. |
| The return waits 5 s, doubled with each flap up to 40 s. | Return at once. | Each move of a radio costs roles and a new stream. A bearer that flaps every 6 s now moves once in 60 s. |
| A post that becomes a radio ends its sessions. | Keep them, as on a fast backup. | Half a second of the fast rate is queued for it. At field load that occupies the radio for seconds, with superseded states. |

The last row departs from "no session reset". The link layer resets nothing, and `BearerTest.fastBackupKeepsEverySessionAndRole`
shows that. The reset is that of `LinkDegradation`, for any fall to a radio's rate. Requests are retried across it.

**B29.** An address that a third post passes on now redirects only a peer that has been silent for 1 s. Backup addresses are never
passed on, and `set-address` refuses the host of a backup bearer.

## The failover's time

Simulator, shards with pairs, 60,000 tracks, 20,000 reports a second, a geostationary post with a 256 kbit/s radio, a tenth of the tracks watched.
The traffic moves 0.5 s after the jam, the relay is chosen at about 1 s, and the partners take over at 1.5 s.

| Change | Watched lag is below 2 s after |
| --- | --- |
| Bearers alone (24 posts, all tracks watched; the other rows have 19) | over 15 s |
| Seed the stream from the watermarks | 11 s |
| Also end the sessions of the home shards | 3.0 s |

- **Seeding.** A fingerprint of every track takes the uplink for seconds. But a post that has just followed the logs holds exactly the states at its
  watermarks. It sends one digest per shard, and the relay computes those states from its `StateHistory`. A mismatch falls back to fingerprints.
- **Home shards.** The sessions that were kept for them delivered old log entries for 3 s. Each new track among those restarted its shard's
  subscription, with fingerprints.
- **Their cost.** At 2,400 reports a second on real posts, ending them gained nothing for the picture, and delayed the first save from 2.6 to 4.1 s
  (single runs on a busy machine). Keeping them under a light load would be better, and is not built.
- **Refusals.** Without those sessions the post has no quorum for half a second, and refused 36 of 320 reports. The ingress now holds them for up
  to 1.5 s after a failover (`BearerTest.reportsAtAPostAreSavedThroughoutItsFailover`).
- **Relay and mirrors.** The relay's ranking was up to 0.5 s older than the failover, and empty. Other radios' relays sent the post their mirrors
  over its radio. With both corrected, and digests also for the shards that it gives up later, a post with many roles is current after 4.7 s, against
  5 to 6 s. That still [misses the target](bug-slow-bearer-failover.md) of 3 s.
- **Alerts.** On real posts, 7 of 20 alerts were refused as `overloaded` in the 8 s after all satellites failed, because they queued with
  reports. Up to 40 a second now go with operators' decisions on the control channel (`OverloadTest.alertsInsideAFloodAtARadioAreSaved`).

**Not built.** A stream that the relay keeps ready on the idle radio would save the seeding's round trip, but costs every relay a
dictionary per equipped post at all times.

## The relay first

The figures above are from before this section. A trace of the radio's bytes per 200 ms showed that no single step was slow: the link was
full of other things. The post opened 23 sessions at once. Each peer first sent its backlog, and then its acceptances of every vote that removed the post.
For a line-of-sight post with 45 roles, control messages took half of the downlink for 5 s. The subscription waited behind requests.

The post now tells only its relay. All other sessions are *suspended* for 3 s, and then replaced in turn, at a tenth of the bearer. Those peers
take the post for lost, so its roles move exactly as after a kill, and its relay passes on the grants.

| Step, with a line-of-sight relay | Floor | Simulated, full size | Before, at 0.3 of the load |
| --- | --- | --- | --- |
| The bearer is silent, and the post chooses its relay | 0.45 s | 0.6 s | 0.6 s |
| The first states arrive | 0.7 s | 1.0 s | 2.6 s |
| Its own shards are taken over | 1.2 s | 1.3 s | 1.3 s |
| Its first report is saved | 1.1 s | 1.5 s | 2.9 and 3.5 s |
| Its watched tracks are within 2 s | Always | Always | After 3.0 and 4.3 s |

The full-size column is one jam of a geostationary post with seed 1, measured by probes; the last column is the lab's figure for two jams.
Suspension alone left 4.2 and 4.6 s at full size. Each of these causes came from a trace, and they were measured only together:

- The relay renewed its grants with the post in them, because the session's reset had removed its announcement. The link's status now stands in for it.
- The post itself proposed such renewals in the 100 ms before it deferred to its partners.
- A peer sent its backlog between the probe and the new session's first datagram. It now discards the session on the probe.
- The post subscribed to a shard of which it was the first standby only after the next grant.
- Repeated reports of the last second held up new ones. They now share the uplink as a client of their own.
- After a takeover, the delayed updates of all tracks had the priority of watched ones.

**Whole bearers instead of paths.** Suspension needs peers that do not search for the post on their own. So only a post with several bearers
probes, judges its own bearers, and states the current one. That removed the timeouts and reports of single paths. The costs:

- One cut path now takes an intermediate post, and no longer a backup.
- A jam of the uplink alone is found by comparing how many peers answer on each bearer. By calculation that takes 2.9 s instead of 1.5 s.
  The picture keeps arriving meanwhile.

**Later.** A [lossy bearer](bug-lossy-bearer-stays-in-use.md) is now left too, and [control messages](bug-no-control-messages-on-backups.md) use every path.

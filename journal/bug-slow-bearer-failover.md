# A failover to a radio takes longer than 3 s

Found by the scenario `bearer-loss`. Open. The design, and the timeline against its floor, are in [bearers.md](bearers.md#the-relay-first).

## One jam

Simulated posts compute in no time, so a run at full size had to show whether the seeding of 60,000 tracks fits. This is seed 1 on 24 real
posts and 32 cores, with 1.7% of the time stolen. That build suspended sessions for 1.5 s, and replaced one every 250 ms.

| Jammed post | kestrel | heron | osprey | merlin | harrier | petrel | falcon | goshawk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First saved report, s | 2.9 | 2.5 | 2.7 | 3.3 | 2.4 | 2.0 | 2.4 | 2.5 |
| Watched tracks last over 2 s behind, s | Never | Never | 7.6 | Never | Never | Never | 6.5 | 2.1 |

No promise was violated, no other post changed its bearer, and no shard stalled for over 2.4 s. The two late figures fall into the time in which
the other sessions were replaced, and a simulated downlink was overfull then. The pace has been halved since; that cause is not confirmed.

## Every satellite link fails

In the same run, 66% of the reports failed, and the longest stall was 72 s. Two things stand in the way of saving an alert within 5 s.

- **Ten of 84 groups have no member with a second bearer.** They stop until a satellite returns. `experiments/backup-bearer-placement.patch`
  addresses that, on an earlier planner.
- **The two line-of-sight posts with a radio are the only survivors of most other groups.** One of them runs about 40 votes. Each costs it some 200
  bytes to each of 13 voters, which is 3.6 s of its radio without headers, heartbeats, copies or a second ballot. Spreading the groups over the
  geostationary posts would add 0.5 s to every report at all other times.

Simulated at a twentieth of the load, with seed 1, these of the 72 to 74 groups with a survivor had a grant of surviving posts:

| | After 6 s | After 10 s | After 20 s |
| --- | --- | --- | --- |
| With the suspension of sessions only | 12 | 16 | 37 |
| Also no votes and few heartbeats to lost fast posts, and no repeated vote behind an unsent one | 6 | 14 | 36 |
| Also no renewal that names a lost member | 19 | 27 | 56 |
| The same, but votes are repeated as before (the product) | 20 | 35 | 51 |

The renewals were the largest waste: the sessions ended before the post knew that it was a radio, so it proposed its old groups again, and had to
complete each of those votes first. Most alerts of those 20 s still end `unknown` or are refused.

**Tried without gain.** A radio that waits 1.5 s after a session reset before it names a backup.

**Test.** `BearerTest.watchedTracksLagLessThanThreeSecondsWhenEverySatelliteFails` is an expected failure.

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
the other sessions were replaced, and a simulated downlink was overfull then. The pace has been halved since.

A simulation of `06a77864` (16 fast posts, the full load, four jams, seed 1) had no late watched track within the lab's figure. The first reports were saved after 2.2, 2.4 and 2.6 s, and after 3.2 s at a
line-of-sight post. A submission is complete only once all its shards have been taken over, and that post is in half of the groups. The figure was not measured again on real posts.

That trace also suggests the cause of the two late figures. About 12 s after a jam, the post's home shards return to it. Their copy takes 150 kbit of the downlink, and requests take 300 kbit more within 2 s, probably
its own, which the relay forwards back to their new owner. The stated lag of watched tracks then reaches 3.2 to 3.6 s. At the earlier pace, that fell at about 7 s.

**The stated lag** reaches 2.8 s, and up to 3.4 s if a datagram is lost in that moment. [The steps](time-bearers.md#one-posts-failover) are round trips between geostationary posts.
`BearerTest.watchedTracksLagLessThanThreeSecondsInAFailoverUnderLoad` passed or failed with each change of timing, so it now runs ten seeds, as an expected failure.

A trace also showed watched tracks waiting 0.5 s behind the takeover's burst in the queue of versions. `experiments/compact-a-burst-at-once.patch` sends them 0.4 s sooner. It does not change
this test's figure, and the other simulator tests have not run with it. Such a burst also started previews, which raised the stated lag above 2 s. The load of a new stream [no longer keeps that burst](radio-deferral.md).

## Every satellite link fails

The first run on real posts had 66% of its reports fail, and a stall of 72 s. Ten of 84 groups had no member with a second bearer. Placement now gives each group one, if the backup bearers make a quorum.
[Brief votes](vote-size.md), and no renewals that name a lost member, still left half of the shards stalled for 27 s.

**Cause.** The two line-of-sight posts with a radio are the only survivors of most groups, and must copy each shard before its vote. Their links were full of forwarded reports, pictures and
heartbeats to lost posts, and the copies were large because they went to posts that had always been radios.

**Fix, in part.** Takeovers now come first, copies are delta-coded, and each post refuses what exceeds its share of an owner's link. [The measurements](time-bearers.md) have each change, the attempts
that failed and the costs. Shards still stall for 5 to 8.4 s against a target of 5, and some alerts fail.

**Tried earlier without gain.** A radio that waits 1.5 s after a session reset before it names a backup. Formerly fast posts as the only candidates gained nothing until their downlinks had room.

**Tests.** `BearerTest.alertsAreSavedAndExcessReportsAreRefusedWhileEverySatelliteFails` fails without the fix. `BearerTest.watchedTracksLagLessThanThreeSecondsWhenEverySatelliteFails` is an expected failure, with 4.8 s.

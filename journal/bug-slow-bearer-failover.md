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

**The stated lag.** `BearerTest.watchedTracksLagLessThanThreeSecondsInAFailoverUnderLoad` passed with 2.88 s, and is now an expected failure with 3.16 s and its bound unchanged. The last shard's as-of time
is 2.6 s old when the relay gets its next one, as after any standby's replacement, and the radio hop adds 0.22 s. One lost datagram in that moment adds 0.4 s, and other changes of timing moved a loss there.

That trace also showed watched tracks waiting 0.5 s behind the takeover's burst in the queue of versions. `experiments/compact-a-burst-at-once.patch` sends them 0.4 s sooner. It does not change
this test's figure, and the other simulator tests have not run with it. Such a burst also started previews, which raised the stated lag above 2 s. The load of a new stream [no longer keeps that burst](radio-deferral.md).

## Every satellite link fails

In the same run, 66% of the reports failed, and the longest stall was 72 s. Two things stand in the way of saving an alert within 5 s.

- **Ten of 84 groups had no member with a second bearer.** Placement now gives each group one, if the backup bearers make a quorum.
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

## With brief votes

[Votes](vote-size.md) now take a fifth of those bytes. A profile also showed that each shard with a slow or impaired member searched a whole plan every 20 ms, which took
two thirds of the simulated posts' processor time. A member now rates only the standbys of its shard, against one cached plan for each set of doubtful posts. Without that plan, the partners of an overdue post chose the same standby. A post that hears no fast post defers to its fast partners for 1.5 s in place of 6.

These are simulated runs of the last fault alone, with seed 1. They count the time to a shard's first saved report, which follows its grant by seconds.

| Load | Build | Of 84 shards, saving after 6 s | After 12 s | After 19 s |
| --- | --- | --- | --- | --- |
| A twentieth | Before | 6 | 14 | Not traced |
| A twentieth | Now | 11 | 62 | 80 |
| Full | Now, with the preference below | 8 | 11 | 25; 31 after 30 s |

**The target is still missed, and the cause is now the copies.** The two line-of-sight survivors are alone in about 30 groups each, and must copy each to a candidate before any vote.
At full load that is 5 kB per shard to a radio, or 160 to 220 kB from each. Its 256 kbit/s leave the copies 5 to 10 kB/s: headers take 40%, mostly for heartbeats to its partners, and the picture and repairs
another 30%. So 5 s is out of reach unless two members of each group survive. With two equipped posts that are near, that would put every group on those two, or on a
geostationary post, at 0.5 s for each report at all other times.

**Tried without gain.** Only posts that have just lost their satellite as candidates: their copies have a third of the size, but their downlinks were as full, and groups were renewed again and again. A radio that waits 1.5 s after a session reset before it names a backup.

**Test.** `BearerTest.watchedTracksLagLessThanThreeSecondsWhenEverySatelliteFails` is an expected failure.

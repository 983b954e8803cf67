# A cut path or a change of addresses delays the picture (R40)

K66 and K55. Found by the project's own fault tests, and reproduced by an independent check of a record. Cut paths are fixed in part.
Simultaneous changes of address remain open, and [a relay that only sends](bug-relay-failure-delays-radio.md) is fixed.

**How it showed.** Between geostationary posts, one cut path delayed updates by up to 6.6 s, and an owner's cut from both standbys by up to 6.8 s on real posts.

**Cause.** [The trace](time-paths.md) shows a follower that depends on a detour of the link layer, which needs 3.3 s for its first message and 7 s to become stable.
The follower gave up its substitute at each grant and at each single probe. Anything that it then had to ask for cost 1.2 s more.

**Fix.** The picture no longer waits for a detour. The lags are the longest of four to six seeds, and each row adds to the one before it.

| Change | One cut | An owner's two cuts | A relay that only sends, at its radio |
| --- | --- | --- | --- |
| Before | 6.6 s | 6.3 s | 1.97 to 2.36 s |
| A subscription names the members that the follower does not hear, and the source passes on their entries. A cut lasts until the peer has been heard for 3 s. The owner sends its commit four times a second, and a new first standby sends its notices before the subscriptions arrive. | 1.5 s | 2.6 s | The same |
| A member that misses a partner follows a post outside the group, which still gets both notices. | | 2.2 s | The same |
| A cut primary gets its substitute at once, also after a stall. The owner sends the start of its epoch itself. | | 1.5 s | The same |
| An owner keeps sending to followers that are only overdue. One that heard nothing had sent its last second of entries to its standbys alone. | | | 1.67 to 1.82 s, once 2.36 s |

On real posts, the repro script then still had 2.1 to 2.3 s. It counts from the standby's sync, which is 0.6 s before the first display from which the simulator's meter counts.
These figures count from the sync too:

| Change | An owner's two cuts | A one-way cut | One cut with `standby_count = 1` |
| --- | --- | --- | --- |
| A member needs d, 0.3 s until its partner is overdue, and a round trip to a third post. | 2.1 s by that count | | 2.1 s |
| From a one-way delay of 0.45 s, each member follows a post outside its group beforehand. The owner and the second standby send their commits to the members too. | 1.5 to 1.8 s | 2.3 s | 1.5 to 1.6 s |
| A peer that does not hear the follower counts as cut, because it stops sending entries. | | 1.4 to 1.8 s | |

A follower cannot tell a cut from a loss, and need not: a lost owner sends nothing that could be passed on. The subscription states the last entry that
the follower has, so a source repeats nothing. Otherwise the loss of a busy owner would make its standby send a second of the log to every follower.

The detour itself was given up between its first probe and the peer's answer. It now gets a round trip for that.

**What failed.** A permanent second subscription on long paths (`relay-and-cut-path.patch`, at `112a7c4d`) met the bound with five of ten seeds, and doubled the logs' traffic.
Delivering the commits was not enough: the late posts were members, and the grants changed their sources.

**Tests.** `LagLimitTest.pathWithALongDelayIsCut`, which was an expected failure, and `ownerWithALongDelayIsCutFromBothStandbys`.

**Cost.** About 4 bytes per active shard and follower, four times a second. A member on a long path gets its shard's commits once more, but no entries. `Subscribe` has two more fields, which 0.4.0 ignores.

## Still open

- **Two posts that move** receive nothing for 0.9 s. Their peers learn of the loss only from an acknowledgement after the outage, so the lag is at least 0.9 + 2 × 0.6 = 2.1 s.
  Four seeds have 2.2 to 2.6 s, and 0.6 s more from the sync; the longer ones need a second round of retransmissions. A blind retransmission to a peer that reports silence would meet the bound only for
  outages of about this length, and was not built. `LagLimitTest.twoPostsWithALongDelayChangeAddresses` is an expected failure.
- **An owner's cut from both standbys** had 1.9 to 2.3 s from the sync in six later episodes on real posts. Twelve simulated seeds with a cut of 8 s have 1.5 to 2.5 s, and nine exceed 2 s. At `e5f7b870` nine did too, with up to 3.0 s.
  In eight of the nine, the late updates are those saved 1 to 2 s after the cut has *ended*, when the shards that I looked at were changing their epoch. The earlier tests never end their cut. The cause was not traced, and no fix was tried.
  `CutOwnerLagTest` is an expected failure.
- **A cut during the addition of a member** adds a hop to the one that the gate costs. Of 16 runs with seven posts, one had 2.02 s from the sync.

## An owner without both standbys stalled

Both ends of each cut propose. The owner's prepare phase defeated the standby's first ballot. The standby then prepared again at once, and so defeated the owner's accept
request by 30 ms. A rejected first ballot now waits a quarter of the retry interval, which lowered the stall from 4.8 to 3.6 s (`StallLimitTest.ownerIsCutFromBothStandbys`).
Delaying the owner's prepare phase would also work, but costs every double loss 0.4 s.

With other seeds, a first standby that is cut from both partners prepares 30 ms before the first ballot leaves, and proposes too late. The second standby then needs two more phases, and the
stall is 4.6 s. Two of eight seeds had 6.3 s, for two further reasons. The owner took the vote back after 3 s, in the middle of those phases; it now gives a delegate that has prepared again one
more round trip. And after that owner's rejection, the proposer ignored the quorum of acceptances that arrived 4 ms later. It now counts them, which by itself gave 5.2 s (`ProposerTest`).

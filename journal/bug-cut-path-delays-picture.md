# A cut path or a change of addresses delays the picture

K66 and K55. Found by the project's own fault tests. An independent check of a record reproduced K66. Open.

**How it showed.** Between geostationary posts, one cut path delayed updates by up to 2.5 s. Two posts that change their addresses at
once delay them for longer, and cause needless takeovers.

**Cause.** A follower subscribed at a substitute only once its source was overdue. With a one-way delay of 0.6 s, the silence, the
subscription and its answer take 1.8 s, and the detection 0.3 to 0.5 s.

**Attempt.** It is in `experiments/relay-and-cut-path.patch`.
From a one-way delay of 0.45 s, a follower keeps a second subscription at the next fast post of the roster. It does so only
while it is current and the logs take at most a tenth of both links. Missing forwarded entries are still fetched from the first source
alone, because duplicates would lengthen the wait before each fetch.

**Test.** `LagLimitTest.pathWithALongDelayIsCut`, an expected failure. Six seeds have 2.1 to 2.3 s, and 1.8 to 1.9 s with the patch.

**Why it is not in the product.** `StallLimitTest` passed with the patch at first. After later changes of the takeover,
`successorIsLostDuringAHandoff` (seed 7) and `ownerIsLostDuringAnOffer` (seed 1) failed with 5.2 and 5.4 s. The patch's changes for
[a relay that only sends](bug-relay-failure-delays-radio.md) pass both and are now in the product, so it holds only the second subscription.

**Limit.** Links below 2,500 kbit/s get no second subscription, as they get no repairs. At 2,000 kbit/s, a busy shard refused reports
during its standby's replacement with three of five seeds, against two without it.

**Cost.** Such a post receives those logs twice, and sends them to one more post.

**Beyond the patch.** A radio gets these updates from its relay, which adds 0.4 to 0.5 s, so it can see them after 2.3 s.

Two posts that move receive nothing for 0.9 s, and then not each other. An update that is due at the start of that outage is 0.6 s old.
Its sender learns of the loss only from an acknowledgement after the outage, so the retransmission arrives after at least
0.6 + 0.9 + 2 × 0.6 = 2.7 s. The second subscription cannot help there, and lowered the median of six seeds only from 3.6 to 3.0 s (at
most 4.1 s). `LagLimitTest.twoPostsWithALongDelayChangeAddresses` is an expected failure.

**On real posts.** K66's script still failed with the patch, on four cores that tests also used. Two of its three cuts gave 1.7 s at fast
posts, and a second run had 4.2 s. The script also counts a saved withdrawal of a dropped track as an update that is never shown.

## With replica groups

Among five posts, a cut now often separates the two standbys of a shard, and the next grant makes the second one its publisher. These are the longest
lags of the test's ten seeds, at `faf25d15`. The patch applies to that commit, and holds the first two changes.

| Variant | Seeds within 2 s | Their lag | The others |
| --- | --- | --- | --- |
| The product | 3 | 1.8 to 1.9 s | 2.4 to 4.3 s |
| The second subscription | 5 | 1.8 to 1.9 s | 2.4 to 4.3 s |
| A follower also subscribes at a proposed first standby while its primary still delivers | 5 | 1.3 s | 2.4 to 3.7 s |
| It also keeps its substitute until a new primary has delivered | 5 | 1.3 s | The same |

In the traced seeds, the late post is the member that the grant removes, and its path to the new publisher is the cut one. As the first standby it
follows nobody once a detour makes its partner heard again, and it probably learns the grant over that detour too. The next step is to let it follow a
substitute while a partner is reached only indirectly. The other simulator tests were not run with the patch.

**A relay that hears nobody.** `OneWayRelayTest` passed until the choice of backups changed. With either of two orders among equal backups, one of its three seeds now exceeds the 2 s
(2.35 s then). The change of relay is not the cause: the backup continues 1.1 to 1.6 s after the cut. The updates that only the deaf post knew to be saved reach the fast posts
after 1.5 s, and the hop from a geostationary relay adds 0.33 s and up to 0.2 s of batching. Eight seeds had 1.93 to 2.08 s at the radio, so the order of the backups only changes which seed fails.
It is an expected failure with its bound unchanged.

**A one-way cut outside a pair.** That case of `LogReplicationLoadTest` passed before [owners sent the entries](owner-sends-entries.md) and repairs changed. One satellite post was then
2.5 s behind: a replaced first standby whose successor did not hear it. Such a post now has a substitute until its successor's first claim, and the case passes with its bound unchanged.

**An owner without both standbys.** On seven real posts that shared three cores, a geostationary owner that was cut from both standbys, but from no other post, delayed updates by up to 6.8 s
and stalled its shards for up to 6.2 s. That is one run with three cuts.

The same links in the simulator stalled for 4.8 s. Both ends of each cut propose. The owner's prepare phase, which starts when its standbys are overdue, defeated the
standby's first ballot. The standby then prepared again at once, as soon as the nearest voter had rejected it, and so defeated the owner's accept request by 30 ms.
A rejected first ballot now waits a quarter of the retry interval. The stall is 3.6 s with six seeds (`StallLimitTest.ownerIsCutFromBothStandbys`), and was not measured
again on real posts. Delaying the owner's prepare phase would also work, but costs every double loss 0.4 s.

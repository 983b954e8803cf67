# Several sources per track exhausted the heap (LM5, RV2)

Found by an independent test of large loads, and by a code review.

**How it showed.** With a heap of 256 MiB, the third sensor of 60,000 tracks ended a post, although the limit was 131,072 tracks.

**Cause.** `TrackWeight` counted only shown texts. A further source adds about 1.1 KB at each member, and the owner kept a history even for a source that it refused.

**Fix.** Carried sources, events and merges count in a track's weight. Each owner announces the weight of its shards' hidden facts, whenever it has changed by a 512th of its
capacity, and every post subtracts the sum. Any post can become a member of all shards, so the sum is what must fit. At the limit, a further source is `overloaded`. An alert
has a reserve of 16,384, and a change that ends a track or an alert always passes; before, a full picture refused an emergency with a detail.

**What failed.** The weight was first rounded up. One track with hidden facts then cost a step at each post, and an announcement to every radio. That traffic changed the
execution of `StallLimitTest.radiosAreJammedInAClusterOfMostlyRadios`, whose seed 1 stalled for 6.6 s instead of 3.9. It is the [open stall of a radio quorum](bug-radio-majority-stalls.md), reached by chance.
At 384 MiB and the full limit, the reproduction's posts had one episode of needless takeovers, on an overloaded machine; whether collections caused it was not traced.

**Rejected.** Each post could announce its capacity less the facts that it holds itself. That needs no new field, but the survivors of a mass loss then exceed their heaps.

**Tests.** `TrackQuotaTest` and `HeavyFactsTest.furtherSourcesAreRefusedAtEveryOwnerOnceTheSmallestHeapIsFull`. Two tests of `TrackQuotaTest` used an alert as their
example of a growing text. They now use a label, and `alertsPassAFullPictureUntilTheirReserveIsUsed` covers alerts.

**Cost.** A track with four sensors counts as five, so 1 GiB holds 104,000 of them. In a large cluster that is less than each post's own shards would need.

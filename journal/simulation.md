# How to verify the protocol

**Problem.** Review had found seven failing executions in a draft of the design, and nothing had checked it as a whole.

## Choices

| Question | Options | Choice and reason |
| --- | --- | --- |
| What runs | Protocol classes on fake links; the whole `Post` on datagrams | The whole `Post`. Two of the stalls below were in the link layer. |
| Polling | Every 5 ms, as in production; every 20 to 50 ms | Coarse, by seed. A seed simulates about 23 s in 15,000 events and took 35 to 65 ms of CPU, depending on the machine's load. Scripted tests poll every 10 ms. |
| Fault mix | All kinds in every run; a few kinds per phase | A few kinds, half aimed at one pair. The uniform mix was not measured. |
| Knowing when loss is allowed | Track each pair's disks; one disk loss between two converged states | The budget. It needs no view into the protocol, so it cannot share its mistakes. |
| Spin | One model with channels; two models without | Two. Even so, 4 epochs with 2 restarts did not finish in 15 minutes. Breadth-first search stores the states inside `atomic`: 7.7 million against 36,000 for the same counterexample. |

## Bugs found in the product

With the first complete version, 11 of 400 seeds failed. The later bugs each showed in 1 of 2,000 to 60,000 seeds.

| Kind | Bug |
| --- | --- |
| Two grants | A process counted its own vote in the message that told it that it was superseded. |
| Wrong result | Disk recovery merged a deposed owner's unsaved operations and answered retries of them as saved. |
| Wrong result | A session's first datagram reached two runs of a post. One sequenced the request, and the other's refusal was believed. |
| Lost updates | A forced recovery begun at a cut-off post resumed after the outage, and replaced a healthy pair. |
| Going back | A tombstone that a new generation lacked was forgotten, and an older report showed the track again. |
| Two values | A track missing from a new generation was dropped at `version + 1`, which the replaced pair had used. |
| Going back | Forced recovery ignored an expired state but kept an older one; an old log revived an expired track. |
| Stale track | A deposed standby counted as current, and so did not notice collected tombstones. |
| Hidden lag | The same standby reported no lag after its outage (54 of 2,000 seeds, once an invariant looked). |
| Hidden lag | A starting post with a slow clock took a stale as-of time for the present. Times over 2 s ahead are now ignored; a skew close to the staleness still understates the lag, by at most that skew. |
| Crash | A grant overtook the roster that added its standby. |
| Stall | A seal notice overtook its grant and was dropped. |
| Stall | Two stale link sessions overwrote each other's handshake answers. |
| Stall | A route through a destroyed intermediate was never abandoned (two cases). |
| Stall | A superseded process was ignored but never told. |
| Stall | Voter recovery asked for one answer too many after a roster change (four cases). |
| Stall | A chosen roster stayed undecided when its proposer lost its disk. |
| Needless halt | Two starts within one second could have falling incarnation numbers. |
| Bad standby | A former neighbour's beacon kept a destroyed post reachable. |

## Wrong guesses

These failures were errors of the checker or the models, not of the product:

- A drop that no post showed, because all were restarting, counted as a lost track.
- Retiring a running post did not count as the loss of a disk, so two copies were lost in one phase.
- A new voter counted as a survivor before it had merged state, and a post was added while a destroyed one still voted.
- A second clock went wrong 2 s after the first was corrected; peers still held the first one's offset.
- A phase began while posts still took a destroyed post for reachable. Another began while a retired post was still an owner. Convergence now waits for both.
- A state or a drop that a post retains after a forced recovery counted as going back.
- `takeover.pml` allowed an old disk with less than its epoch's first log, and a handoff across epochs.

The first planted bug for disk recovery, always taking the owner's disk, was not found: the check against other posts
repaired it. The patch now removes that check too. The two bugs that skip a sync each failed only 1 of 2,000 seeds,
because they need a slow disk, a crash and a lost disk in one pair.

## Scaling

At 96 posts a first start took over 28 s, with the radios saturated. Every vote and state answer carried the incarnation
vector, and every state query one number per shard. Sending digests instead, and the lists only on a mismatch, cut a
radio's received control bytes from 598 kB to 151 kB and the start to 17 s. The two changes were measured together. A run with 240
posts had not converged after more than 22 minutes of CPU and was stopped; its simulated time was not recorded.

## Review of the checker's corrections

A second model, which wrote none of the simulator, read every change to the invariants and the fault budget up to fe16fb1,
and 1d19ec6, against `docs/guarantees.md`. The corrections of `takeover.pml` precede its first commit and could not be reviewed as changes.

| Correction or exemption | Verdict |
| --- | --- |
| A drop that no post showed | Sound, because an `unknown` request can take effect late. It is wide: one unknown drop excuses its track's absence for the rest of the seed |
| Retirement counts as a lost disk; a new voter counts only after convergence | Sound: both keep a phase within one loss |
| No post is added while a destroyed one votes | Narrows the workload. It is sound only if operators are told to retire first |
| One wrong clock per seed | Sound: the promise covers one clock |
| Convergence waits for live pairs and for stopped posts to be unreachable; a superseded report must not be shown | Stricter than before |
| A state retained after a forced recovery | Sound: it must be at least as recent as the saved one |
| A halted process is restarted | Sound: a halt without a wrong clock or a second process is a violation |
| A track may be absent 3 s before its expiry | Wider than the promise, by the error allowed for cluster time |
| A generation's lowest version is skipped | Too wide: it skipped any state, not only a tombstone |
| A drop that a permitted loss undid | Too wide: any earlier drop excused the track for good |
| An amendment repeated in another generation | Too wide: the promise excuses only `force-recover`, not a cold start |
| Reported lag | Too narrow: it ignored tracks that a post lacks entirely |
| Up to three forced recoveries, 12 s apart, before the 60 s begin | Too wide: it cannot notice that `force-recover` must be repeated, which the independent check found |

With the four rows before the last narrowed to the promise, seeds 1 to 6,000 pass at fe16fb1, so those exemptions hid no
defect in them. c0e596e made that change. The first version of the wider lag check failed at once, because it did not treat a withheld shard as a warning.

## Three seeds of 105,000 after the shared streams

| Seed at e5b7b01 | Cause | Change |
| --- | --- | --- |
| 20368, 90035 | A post's cluster time was 6 s behind, after a pause or with a wrong clock and only two peers. As-of times that it received looked 6 s newer, and it passed them on once its time was right | A forward step of cluster time moves the stored as-of times back |
| 44217 | One copy of a report was superseded at a pair that was being force-recovered, and another was saved by the new owner | Such a result is `unknown` |

## Session resets between running posts

A post whose link degrades resets its sessions, which until then happened almost only at a restart. Seed 42420 found the first
consequence, and a new fault kind the second. With 12 resets in every phase:

| Failing seeds | Cause | Change |
| --- | --- | --- |
| 9 of 4,000: a shard never saved again | A reset discarded the standby's seal notice, and the owner ignored the reset because it did not yet know its grant | A sealed standby repeats its notice after a reset |
| 1 of 6,000: `superseded` by its own copy | After a reset, a post adopted the same session of its peer again, whose first messages were then delivered twice | A discarded id is not adopted again |

## Two gaps in the seeds

Both additions run after a seed's earlier phases, so those are unchanged.

| Gap | Addition | Before | After |
| --- | --- | --- | --- |
| A proposer that omits radio voters | A second cluster of 9 or 11 posts in every 20th seed | reached in 16 of 1,000 seeds | also in all 50 of the second clusters; no failure |
| The two planted bugs that skip a sync | Every 10th seed stalls one member's disk, cuts all power and loses the other's disk | 1 and 0 of 2,000 seeds | 88 and 91 |

## Fixes that had no test of their own

Each test failed with its fix reverted.

| Fix | Test | Note |
| --- | --- | --- |
| The repeated seal notice | `SealNoticeTest` | The old standby must complete the isolated owner's proposal |
| The limit on a resumption | `LocalHealthTest` | |
| The limit on a degraded owner's deferral | `DegradedOwnerTest` | |
| The limit on a retry's wait for that owner's standby | `DegradedOwnerTest` | With an ingress on a satellite link it passed without the fix: the reset had erased the owner's announcement |

A second model reviewed `ecabff0`, which let `SharedStreamTest` wait 2.2 s instead of 1 s for subscribers to share again. The later join
is intended, but the test then also passed without the comparison budget per subscriber. It now checks the joins of each round, up to 1.7 s.

## New seeds before 0.4.0

The tests' 300 seeds had passed for a long time. About 15,000 new seeds, 1,200 liveness seeds, 500 federated ones and 2,800 runs with merges, on successive builds, gave these failures.

| Failure | Cause |
| --- | --- |
| A saved emergency was lost | The product: [two separations at once](merged-ids.md#what-failed) |
| A saved alert stayed in a tombstone | The product: [a merge overtook a separation](merged-ids.md#what-failed) |
| A dropped track returned | [Open](bug-two-posts-revive-old-track.md) |
| A backup decoded a record twice | [Open](bug-mirror-gets-records-twice.md) |
| A superseded alert's position was shown (seed 723168, still failing) | Probably the invariant: a tombstone keeps that position for the track's return, and the retry's result named a later, live version. |
| A track was dropped after a superseded drop (seed 723640, still failing) | The invariant. The drop had covered the track's reports, and only a later alert kept it until that expired. |
| Cluster time stepped by an hour | The product: [successive wrong clocks](bug-old-clock-readings.md) |
| A drop reversed a report | The invariant. The report was saved without its coarse position, so the track expired by the earlier one. |
| A track was dropped without an accepted request | The invariant. A deferred drop took effect at the end of a later alert, as it would have in the order of their times. |
| A saved alert's version was a tombstone, three times | The invariants. That copy's earlier receipt proved that an operator's drop had covered the alert. |
| A saved drop was missing from its version, four times | The invariant. In the traced case, the version held it as a deferred drop. |
| A radio stayed cut off | The simulated processor, after a pause during its backlog |
| Three voters stayed `recovering` | The faults. A third voter was added while another lost its disk, and a quorum of empty disks waits for `admin restore`. |

# Forcing a roster after a lost majority

With half of the voters destroyed, no grant and no roster could be decided again. A bare quorum could fail too: of five
posts with two destroyed, one that restarted needed three other voters to finish starting.

The hard case is that the others were only cut off. They are then a quorum, have taken over shards, and have used epochs
and versions that the survivors never saw.

## Who decides

| Option | Why not, or why |
| --- | --- |
| Rewrite each stopped data directory | Needs a visit to every survivor, and a stopped post cannot check that no quorum is reachable |
| The receiving post alone | It cannot see that a peer reaches the quorum, and two commands could give one version two rosters |
| **Every reachable post, in two rounds** | One round compares their views. The second reserves the era on each disk, so overlapping commands get different eras |

A quorum is counted in voters that can vote or can finish starting, not in reachable ones. Otherwise the bare quorum above
would refuse the command for ever.

## What happens to the shards

| Option | Why not, or why |
| --- | --- |
| Change only the roster, and let takeovers follow | A surviving owner would reuse the epochs and versions of its fenced successor. A console that came from there would ignore its updates |
| Merge the survivors' Paxos state first | A minority does not intersect the old quorum, so that finds only some decisions |
| Send higher grants beside the roster | A post could get one without the other, and vote on an instance under two rosters whose quorums are disjoint |
| **Derive a memberless grant for each shard from the roster's version** | The roster and the fence are one record. No stored format changes, and the existing forced recovery follows |

The price is that intact pairs stop too. With 20,000 tracks at 2,000 reports/s, and two satellite posts and a radio
surviving of seven, the decision took 1.4 s at the radio and the whole command 7.6 s (one run in the lab).

The recovery waits for every survivor, where `force-recover` takes a quorum after 9 s: a saved update can be in one
survivor's log only. A peer sends its state only if it is ahead of the asker's replica, or each radio would upload the
whole picture.

## What the simulator found

| Finding | Change |
| --- | --- |
| 4 of 400 seeds: a survivor that was isolated for under 2.5 s fenced the other survivors. Only the loss of the quorum had to last 6 s | Every fenced post must have been unreachable for 6 s |
| 1 of 1,500: a repeated drop returned the version from a deposed owner's unsaved log, which the majority had assigned to a report | Remembered operations move to the new generation |
| 3 of 1,500: a sole survivor's finished merge lacked a quorum once a post was added, and was never repeated | Such a merge counts as failed |
| 1 of 400: a report that the majority had answered `superseded` was shown from a deposed owner's log | None. That owner cannot tell saved from unsaved updates, so the fenced posts' results are part of the stated loss, and the invariant exempts exactly these |

With these changes, 4,000 seeds that all end in a majority loss pass.

## A fenced post that returns

Survivors accept nothing from it. Making it halt would end the second picture, but one mistaken command at a cut-off
post would then stop the whole brigade when its link returns. It raises the alarm `retired` instead.

## Limits

- Two sides that cannot reach each other can each force a roster. They fence each other and stay two clusters.
- A command that fails after its decision takes effect when the links return, even if the quorum is back by then.
  Refusing it then would also let a survivor with an old disk refuse it, and join the two clusters.
- The numbers are unique unless the fenced side recovers one shard more than 32 times.

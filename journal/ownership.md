# Ownership: where the implementation departs from the starting design

All times below are calculated for the reference satellite links (300 ms one way), unless they say measured.

## The pair's log is separate from the picture

Problem: the design lets a current post become standby by fetching only the tail, starting from its picture.

| Option | Cost | Risk |
| --- | --- | --- |
| Install the tail on top of the picture | A few hundred bytes per shard | A compacted picture is not a prefix of the log, has no operation ids, and may be withheld after a restart. Durability would depend on dissemination being right. |
| Install the whole shard (chosen) | About 15 bytes per track on one link: 120 KB, 0.1 s, for 8,000 tracks | None beyond the transfer |

Only the two posts that gain the role carry the transfer, and it is 4% of the takeover target. In exchange, a log is
always replaced atomically and never truncated, and any active post can be a standby, also during a cold start.

## Lineage instead of an installed flag

Problem: if the new owner dies before its standby installs, somebody must find the last installed epoch.

- A second quorum decision "epoch e is installed" costs a further 600 ms before the first save, or leaves a window.
- Chosen: each grant lists its predecessors back to the last epoch that the proposer knew to be installed. `LogSearch`
  walks that list with the members' summaries. The same walk covers a cold start, and the same list tells a post when
  it may delete an old log, so no message is needed for either.

The seal is kept in memory only. A seal on disk would protect nothing, since a restarted process never resumes a role.

## Handoff in one epoch

Problem: the design returns a home shard in two epochs: the home post becomes standby, then the pair swaps.

- With a radio home post, that makes a radio the publisher for a moment. Fifteen subscribers would each need a fresh
  stream over its 256 kbit/s uplink: about 4 s for 600 tracks. Every subscriber would also change source twice.
- Chosen: the successor prepares the next instance, the owner stops and sends its log, and the successor proposes itself
  with the same standby. Reports wait about 1.4 s, the same as in the swap. There is one epoch change, and no subscriber
  changes its source.

## Results return through the owner

The design sends results from the standby to the ingress. Through the owner they take 300 ms longer, but the standby
needs no knowledge of requests, and showing an update does not wait for its result.

## A radio forwards through its relay

A radio's sensors report about 67 global ids a second, to 16 owners. Results from each owner four times a second are
64 datagrams of about 80 bytes: 16% of the downlink, where the whole margin is about 15%. Through the relay they share
datagrams with the picture. The price is 300 ms more for those reports.

## Requests follow the proposal

An ingress that waits for the decision delivers its retries 600 ms after the vote ends. Every post is a voter, so it sees
the proposal 600 ms earlier and retries at once; the proposer holds the requests until it has won. The first save then
follows the install directly.

## Every track gets a new version in a new generation

Raising a track's version only at its next update leaves a replica that holds a lost update with a higher version than
the owner's, for as long as the track is silent. Giving every track a new version makes the recovery an ordinary
replacing snapshot. It costs one full resync after a total power loss.

## Posts added later have no home shards

The shard of an id must never change. `osprey/1` is a valid pool id before a post named osprey exists, so that post cannot
get home shards later. Refusing unknown prefixes was the alternative; it would reject ids that users expect to work.

## Standbys are designated, not hashed

Measured on 24 machines: rendezvous hashing gave one post 11 shards to publish and another 1. An independent check also
found all shards of a 6-post cluster on one pair after a few restarts, because nothing moved a standby back. Each shard now
has a designated standby, a fixed distance from its owner in the roster, and returns to it once that post is stable.

## Installs go in chunks

Measured on 24 machines with 2 cores, at the cold start of brigade load: with each shard in one message, the protocol thread
was silent for long enough to cause the next takeover: 89 false takeovers, and 1,037 reports unanswered. With chunks of 500
tracks, and at most 30 ms of receiving between two polls, there were none. The two changes were measured only together. The
takeover went from 2.04 s to 2.40 s in those single runs.

## A radio monitors two posts

With the relay as its only neighbour, a radio lost quorum contact along with its relay. It refused reports for healthy
owners, and it took 5.06 s to replace its standby at a 1.2 s round trip. A second neighbour costs two heartbeats a second.

## An owner that dies during its own proposal

`mass-takeover` and `resync-storm` on one 32-core machine, at a load average of up to 120:

| Scenario (commit) | Violations | Figure | Measured | Target |
| --- | --- | --- | --- | --- |
| `mass-takeover` (556a3b7) | 2 slow takeovers | Owner lost, rounds 1 to 9 | 1.9-3.1 s | 2.5 s, missed |
| | | Standby lost, rounds 1 to 9 | 2.6-3.6 s | 3.5 s, missed |
| | | Owner and standby lost, round 10 | 12.8 s, 5.3 s | missed |
| | | Link rate of posts that gain no role | 1.43 times | 1.2, missed |
| | | False takeovers | 22 | 0, missed |
| `resync-storm`, cut off for 150 s, not 600 s (0e796dd) | 0 | Convergence: satellite | 5.8 s | 5 s, missed |
| | | Convergence: radio; radio with an empty disk | 15.1 s; 33.1 s | 22 s; 60 s |

In round 10 of `mass-takeover` the load average was above 100, and Kestrel was killed while its own proposal of a new
standby was undecided. Its standby had to complete that decision before it could take over.

Three changes followed: a rejected first ballot retries without a backoff, a grant whose owner is already dead starts the log
search at once, and a standby without a log seals before it answers that search. The calculation said 5.2 s. `TakeoverTimeTest`, which kills
the owner at every 100 ms of a standby change, measured 5.9 to 6.2 s in simulated time: the search waited until the whole cluster
saw the owner as unreachable, which takes 2 s of silence, and then for another second. The proposer now keeps its own, earlier
suspicion, and runs the prepare phase beside the search. The same executions take 3.6 to 3.7 s. The two changes were measured
together; the second is one round trip, 0.6 s.

## The result of a retry

The independent check found 5,811 reports that were answered `superseded`, "not applied", by their own first copy.

| Option | Cost | Result |
| --- | --- | --- |
| Answer `unknown` to every superseded retry | None | True, but the ingress retries in order to avoid that answer |
| Keep 5 s of updates in memory at both members, and match by content | One bit per forwarded batch | Failed on 24 machines: 9 duplicates that a sensor sent after Kestrel was killed got the dead owner's `saved` |
| The same, and each append lists a 3-byte tag of its submissions (chosen) | 3 bytes per batch on two hops | Exact once a duplicate starts a new append; without that, `chaos` had two `saved` results for one version |

The simulator's invariant now treats a superseded report like a refused one. With the first implementation 42 of 80,000 seeds
failed it: a late first copy was superseded by its own retry, and the ingress could not tell the two answers apart because both
came from one relay. An answer now says which kind of copy it belongs to. A first copy that a force-recovered pair had saved
makes the result `unknown`.

## A standby asks whether it is still one

Five of 100,800 seeds understated lag by up to 8 s. A standby on a flapping link heard its owner's heartbeats, while the decision
that replaced it waited for retransmission. Longer settling times after an outage had only made that rarer. The standby now sends
its clock to the owner every second, and counts a shard as current for 3 s from a time that the owner has echoed. No seed of 80,000
understated lag.

## Idempotency keys across a forced recovery

The keys were only in the pair's logs, so the independent check saw a repeated amendment applied twice after `force-recover`.
Carrying keys in the picture would cost every radio for a case that needs two destroyed posts. The standby now sends each saved
key to two other posts, about 30 bytes each. A recovery keeps a key only if the recovered track shows its effect, so a lost
amendment can still be repeated.

## The shard travels during the vote

A takeover sent the shard only after the decision. It now leaves with the proposal, and only the changes since then follow the
decision. On 24 machines the takeover of 8,000 tracks went from 2.41 s to 2.14 s, one run each, together with the first changes
to the codec and the streams. By itself, in the simulator, which has no processor time: 8 satellite posts, seeds 1 to 3, the
slowest shard of one lost post, standby replacement included.

| Tracks | Shard sent after the decision | Shard sent with the proposal |
| --- | --- | --- |
| 60,000 | 2.57-2.60 s | 2.58-2.60 s |
| 600,000 | 2.79-2.80 s | 2.64-2.68 s |

The link therefore gains only for large shards. On real posts the overlap also hides the encoding and decoding.

## Updates that a lost standby did not publish

A standby acknowledges a commit up to 50 ms before its next frame. If it is lost in between, the client has `saved`, yet the
update was shown only after the next standby's installation: 2.1 to 3.6 s later on satellite posts, in 14 of 16 losses.

| Option | Result |
| --- | --- |
| Acknowledge only after the frame | Not built: it delays every result, and shows nothing sooner |
| Every post subscribes at the owner meanwhile | Not built: two changes of source per shard, during the vote |
| The owner sends its last 300 ms of saved updates to the fast posts when it finds the standby lost (chosen) | Satellite posts had late updates in 2 of 10 losses: 2 updates at 2.2 s, and 5 at 2.8 s after a fast restart on an empty disk |

## A slow disk

With 1.5 s per sync, a post kept its roles, because only a sync of over 2 s counted as a stall, and 2.4% of the reports ended as
`unknown`. A post now drains when the moving mean of its syncs exceeds 750 ms. A count of consecutive slow syncs was rejected:
one fast sync of an erratic disk would return the roles. The first version declared the disk fit again after 60 s, so the roles of a
permanently slow one returned every minute; it now writes a probe record every 2 s. With all disks near the limit, that version also
passed roles around, 74 to 116 epochs in 160 s, so a post now stays if a sixth of its peers, and at least two, are draining.

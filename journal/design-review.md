# Design review

By a model that did not write the code. It read the changes to `core` since `fe16fb1` (nearly all of ownership, ingress and
consensus; most of replication; the codec's frame and dictionary layers; of the link layer only `LinkLayer`) against the five
promises. It scanned every module for duplicates, long functions and unused methods, and ran the documented commands.
`server`, `cli` and `console` were scanned and used, but not read.

## Faults

| Fault | Evidence | State |
| --- | --- | --- |
| A false `digest_mismatch` alarm and a needless repair after a takeover. The digest hashed a seeded state that was older than the subscriber's | 40,000 tracks that report every 40 s on average: 1 alarm in 12 simulated takeovers, and 0 without seeding. The synthetic load reports every 2 to 5 s, which hides it | Fixed in `54a2586`; 0 in 12 |
| A running post learned of its retirement only if it received the command itself. Otherwise it stayed `cut_off` | A real cluster; 0 of 10 simulated posts halted | Fixed in `0da783c`; a retired and a revoked post both exit with status 4 |
| A deposed owner did not remember its unflushed updates, so a retry could be `superseded` by its own first copy | Found by reading. 158 scripted executions did not reach it | Fixed independently in `539efea` |

No lost, reordered or doubly owned update was found. After the digest fix, 24 seeds of `RandomFaultTest` at eight times
its rate and with about 12,000 track ids passed.

## The checkers

- The lab's history checker is at least as strict as at `fe16fb1`. Each change adds a violation or removes an exemption.
- The agent's probes of idle connections delay a batch only after 2 s without a response. Earlier batches still count as
  missing results, and latency runs from the scheduled time.
- Four exemptions of the simulator's invariants were narrowed (`simulation.md`). This review was their second reading;
  2,000 seeds pass.

## Structure and names

| Finding | Change |
| --- | --- |
| `LinkLayer` had 425 lines and several jobs | `UplinkScheduler` |
| `Administration` also ran forced recoveries, and its queue had no limit | `ForcedRecovery`; at most 64 pending commands |
| `StatusReporter` also derived the announcement | `AnnouncementSource` |
| `Messenger` chose the owner's append interval | Moved to `OwnerRole` |
| `OutboundStream` and `SharedStream` depended on each other's constants | `FrameLimits` |
| `CapacityTest` was no test; two packages had an `InboundStream` and an `OutboundStream`; `findEntry` changed state | `CapacityMeter`, `SegmentReceiver`, `SegmentSender`, `bindSlot` |
| One unused method; repeated test fixtures and clocks | Removed; shared |

No comment keeps a diary. No source file has 400 lines.

## Documented commands

These ran as written: the archive, `demo`, `init`, `post`, `status`, `watch`, `feed`, every `admin` command, the client
example over TLS, `lab up`, `lab down`, eight of the `lab fault` actions, `lab run` and `lab merge` with `smoke`,
`lab simulate`, `model/check`, and the codec and link benchmarks. Five statements or messages misled, and were corrected:
the minimum number of posts, where the client's jar comes from, the result of a client's retry, the directory of a lab's
signing keys, and a connection error that named only the last post.

Not run: the systemd installation, live sensor feeds, the browser console, `mvn verify`, the planted bugs' check, the Kafka
comparison, and everything with more than five real posts.

## Left as it is

- `FigureCalculator.calculate` has 74 lines: one `switch` with a case per figure.
- The constructors of `LinkLayer` and `Dissemination` take 8 or 9 positional parameters.
- `ConsoleReplay` counts a drop that a console never received as shown when it was saved: a sample of 0 ms in
  saved-to-shown.

## Second review: `server` and `cli`

By a model that did not write the code. It read the fan-out, the feeds' network and CoT code, the CSV reader, the HTTP connection
handling, the protocol thread and the `feed` command. It scanned every module for duplicates, long functions and unused methods.
`client`, `console` and `kafka-benchmark` were scanned but not read.

| Finding | Change |
| --- | --- |
| About 200 methods had a one-word name | Renamed by a compiler-driven script, such as `poll` to `runDueTasks`. Record accessors, `add` and `contains` of collections, `run`, `close`, static factories and the client API keep theirs |
| `RecordLog` had no capacity | At 100,000 waiting actions it counts as stalled, which stops its producers; `storage_backlog_overflows` |
| `SegmentQueue` has no capacity | None. It holds at most two snapshots and a part of the owner's unsaved updates, so a second limit could never be reached. Its comment says so |
| `FeedServer` also reconnected to sources, in one nested function | `FeedConnector` |
| Each console read and encoded the picture for itself | `SharedScan` ([fan-out.md](fan-out.md)) |
| Four misleading messages about input files | [feeds.md](feeds.md) |

No unused method or constant was found. Three runs of six or more identical lines remain, and all are lists of fields or parameters.

These ran as written: the README's commands except `mvn verify` as a whole; the three-post installation; `status`, `watch` and
`feed`; every `admin` command except `revoke post`, with `force-recover` only as a dry run; and the console, API and feed benchmarks.
The client's example compiles, and every link between pages resolves. Not run: the systemd installation and several machines.

## Third review: the picture's queue, backup relays and the earlier fallback publication

By a model that did not write the code. The simulator's clock stands still during a poll, so it never defers a picture message
or skips a stream. A scratch build did both at random: it stopped decoding for up to 1.5 s (3,000 seeds) or 2.5 s (5,000 seeds),
and ended the publisher's loop after any stream. No promise was violated. Two seeds raised a false alarm; both pass with the fixes.

| Finding | Evidence | Change |
| --- | --- | --- |
| A retired post's waiting frames reached a new decoder. After that malformed frame, a later one could announce a position without its states | Seed 1720 of the scratch build; `PeerInputTest` | Messages of a post outside the roster are ignored |
| A stream that was 40 s behind had two digests compared with states from an owner's publication, which started a needless repair | Seed 11026 of the scratch build; `StreamTest` | A digest below the highest directly applied index is skipped |
| One added message decoded every overdue one, so the rest of a burst delayed votes and logs in a single call | `PictureInboxTest`; not measured under load | One time slice per added message; `picture_overdue_messages` |
| A shard number outside the map ended the post in six message types, and added an unbounded map entry in a seventh | `PeerInputTest` | `ShardMap.checkShard`, which the picture's messages share |

`SensorRouter` now records every move of a post's sensors. `bystander_link_ratio_max` excludes posts that gain sensors, and
before, only the first move to the same post was excluded. The figure now follows its definition, which makes it
lower or equal in a run with repeated moves. A move is still recorded only when a report is really sent elsewhere, and once per outage;
`SensorRouterTest` checks both. A missed status poll also moves sensors, and so exempts their receiver from that loss.

Left as it is:

- A fast post forwards `LAST_SAVED_UPDATES` from any sender that it takes for a radio. While the announcement of a recovered
  link is in flight, every peer could forward one copy. This was not reproduced.
- `LinkLayer` has 399 lines.

## Groups of subscribers and the standby's confirmation

A model that wrote none of them reviewed the changes from `b410c82` to `89e4306`. It found no wrong answer, and its own test of random
shard moves, drops and outages converged for 263 seeds.

| Finding | Change |
| --- | --- |
| A group's initial entries delay watched tracks on a slow link | Over 1 s of a link, they go to private streams |
| A smoothed round trip can lengthen a confirmation after a queue has drained | It ends 0.9 s after its arrival at the latest |
| Deferred requests had no limit | 64 per stream |
| Each change of shards restarted a member's overrun detection | Only a join from a private stream does |
| A failed path costs more time | Measured in [standby-change.md](standby-change.md), and listed in the guarantees |
| A rewritten test of the admission rounds had lost its bound on the first round | Restored |
| A map of two key types, a policy that served as a timer, two methods with nearly one name | Replaced |

Left as it is: the check of a proposal's register has no test of its own, though a decision's passes through the same method. `OutboundStream` has 406 lines.

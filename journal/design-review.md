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

# Dependencies, durations and size of the core

## Contexts

`PostContext`, `ReplicationContext` and `ShardServices` gave about 75 classes every service, so no constructor showed what its class used.

| Option | Result |
| --- | --- |
| Pass each parent what its children need | Chosen where that adds few parameters |
| A factory per package, with no accessors | Chosen for consensus, ownership, logs and streams |

The simulator's traces of seeds 3 and 7 were identical before and after. The longest constructor, that of `Ownership` with 14 parameters,
showed three jobs, and two became classes. `Succession` still takes 12, and about 25 classes take more than six. `LinkContext` remains inside the link layer,
and `StreamContext` gives the classes of `replication.stream` eight services again.

## Durations

```sh
git grep -hE 'static final \w+ \w*(MILLIS|NANOS|MICROS|SECONDS)\b' -- core/src/main | wc -l
```

This gives 198 at `574c381`, 238 at `55e3253` and 208 at `66ec00d`, so the aim of 100 is missed. `TimeBase` now holds the promises' bounds, the heartbeat
intervals and a bound on a round trip. A constant was replaced only where its value already equalled an expression in those, which changes no behaviour.
Most of the rest are tuned thresholds of rate estimation, failure detection and placement. Merging them changes their values, and needs the scenarios again.

## Size

The aim of fewer than 48,741 lines is missed. Refactoring removed about 870 of the 58,068 at `aa692d20`; with the other work since, `8af35e9a` has 58,004.
Each step left the output of `lab simulate --trace` identical for seeds 3, 7, 12 and 18, for seed 2 with `--liveness` and for seed 1 with `--federation`.
Some messages of `MalformedDataException` changed their words.

| Change | Commit | Lines |
| --- | --- | --- |
| Shared copy, join and selection methods of the facts and the roster; records for classes without state | `95c55202` | 382 |
| Named conditions in place of deeply nested statements | `dd8ee9fb` | 218 |
| One range check for received numbers; repeated lookups | `53e31307`, `5b0ab75c`, `024a2a95` | 162 |
| Picture messages numbered in their tables, without an enum | `09d34885` | 63 |
| Default methods that only fake links use, moved to the tests; two more records | `e6694904` | 45 |

These searches found little:

- A search of all modules' bytecode found no dead method or field, and under 60 lines that only tests or the lab call.
  Those are mostly short constructors with about 450 callers in tests, and remain.
- Of what the facts and the groups replaced, only the readers of stored formats remain (522 lines).
- JaCoCo at `dd8ee9fb`: 130 s of the simulator's default seeds, 15 liveness seeds and 10 federation seeds ran 92% of 24,513 executable lines.
  With the core's unit tests, except the five slowest classes, 4% were left. A reading of most of those found old formats, error handling, and
  features that the simulator did not reach, such as previews, merges and forced recovery.
- The duplicate detector finds only lists of fields and constructor parameters.

At `aa692d20`, 33,989 lines were code, 7,151 closing braces, 6,579 comments, 6,330 blank, 3,885 imports and packages, and 134 `@Override`.
The largest packages were `codec` (6,776), `link` (6,463), `ownership` (6,168), `facts` (6,141) and `replication.stream` (5,846).

| Rejected option | Estimate | Reason |
| --- | --- | --- |
| Lombok for constructors, getters and copy methods | 2,300 | It hooks into the compiler's internals, changes 250 files, and still misses the aim |
| One context for all 778 assignments of constructor parameters | under 2,300 | See above |

The aim therefore needs fewer features or mechanisms. The classes that serve only one of them have these sizes at `5b0ab75c`:

| Feature or mechanism | Lines |
| --- | --- |
| Federation | 1,845 |
| Three ways to copy a shard: to a standby (758), to a log's follower (263), and by a stream's inventory (538) | 1,559 |
| Merged tracks | 1,474 |
| Histories, forced rosters and forced recovery | 1,252 |
| Mirrors of a radio's stream | 912 |
| Previews | 525 |

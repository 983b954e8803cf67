# Dependencies and durations in the core

## Contexts

`PostContext`, `ReplicationContext` and `ShardServices` gave about 75 classes every service, so no constructor showed what its class used.

| Option | Result |
| --- | --- |
| Pass each parent what its children need | Chosen where that adds few parameters |
| A factory per package, with no accessors | Chosen for consensus, ownership, logs and streams |

The simulator's traces of seeds 3 and 7 were identical before and after. The longest constructor, that of `Ownership` with 14 parameters,
showed three jobs, and two became classes. `Succession` still takes 12, and about 25 classes take more than six. `LinkContext` remains inside the link layer.

## Durations

```sh
git grep -hE 'static final \w+ \w*(MILLIS|NANOS|MICROS|SECONDS)\b' -- core/src/main | wc -l
```

This gives 198 at `574c381`, 238 at `55e3253` and 208 at `66ec00d`, so the aim of 100 is missed. `TimeBase` now holds the promises' bounds, the heartbeat
intervals and a bound on a round trip. A constant was replaced only where its value already equalled an expression in those, which changes no behaviour.
Most of the rest are tuned thresholds of rate estimation, failure detection and placement. Merging them changes their values, and needs the scenarios again.

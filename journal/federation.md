# Federation

[Statements have since replaced](federate-statements.md) the corrections that this entry describes.

## Problem

One flat cluster ends near 300,000 reports/s on 10 Mbit/s links, and a brigade that is cut off from it is a minority. Two
clusters could share tracks only through `watch | feed`, which loses drops and amendments.

## A federate as a source, or read-only imports

| | A source, which the local owner sequences (built) | Read-only imports with the foreign versions (not built) |
| --- | --- | --- |
| Path to a neighbour's console | Two submit-to-shown paths and one hop: p50 2.28 s measured | The import would skip the owner and the standby: about 0.6 s less, by calculation |
| An aircraft that both see | One track | Two symbols, or a join in every client |
| An amendment or a drop of an import | An ordinary request, also while separated | Needs the foreign owner |
| Radios, history, TAK clients, filters | Unchanged | Each needs a second kind of track, and a second source of versions after a failover |
| Cost to the importer | A save for each update | Only dissemination |

The second design was not built, so its column is reasoning. It gains a quarter of the latency and loses the one symbol.

## Decisions

**One source per federate, not its sources' facts.** A gateway exports the view of its cluster's own facts, and the importer states
it as the source `federate:NAME`. A move is then an ordinary report: it takes the owner's fast path, and its version carries
no facts. Passing every foreign source on would have made each move a join with a fact record. The price is that conflicts among a
federate's sources stay there.

**A retraction is no drop.** A drop ends the claims before it, so a track that re-entered the filter would have lost a name that was
stated once. A retraction instead suspends its scope until a later claim. The importer dates both in its own cluster time, so
neither depends on the other clock, and real drops keep their times, so a gateway that lags revives nothing.

**The importer audits.** A new exporter does not know what its predecessor sent, and may not list the ids outside its filter. So the
importer compares one shard of its picture with the stream every 50 ms, retracts what the stream lacks, and restates what
differs. Failover, a narrower filter, revocation and two importers at once all use this one rule.

**A version for each change of a statement.** A gateway sees only versions. If a local source retracts a value that a federate also
claims, the view is unchanged, and both clusters would sustain each other's value for ever. On a track with a federate, any changed statement
therefore makes a version, and its request is still answered `superseded`.

**A link layer per pair of gateways,** on the post's socket and key. The cluster's message handlers are not connected to it, which is why
the key can do nothing else. It gets a quarter of the slower link, and messages of at most 256 KiB.

**A plain format instead of the track codec.** A range-coded frame can expand without a bound, which is acceptable from a member and not
from another authority. Differences as varints need roughly 12 bytes per move, by calculation.

**No transit.** Imports are never exported, so no loop can form. An option for it would need a scope for each path, because
one relay's retraction must not end what another still supports.

## What failed

- One invalid value ended the whole stream, and the next stream began with the same value. An invalid track now counts as retracted.
- With a coarser precision at the importer, a report fell before a stale mark in its time unit, and the track stayed withdrawn (seed 38).
- The export ignored merges, so merging two ids removed both at the federate, with their emergency. After a separation, the join alone kept
  the alias's alert and amendment on the primary; the importer now states corrections.
- A local source took over at once, even behind the course, and the symbol stepped back by the bias. Now the federate waits while a
  local source is live, so that source's next report is ahead.
- The federate first waited for two missed local reports. Each handover then hid two or three of its reports, for up to 11.3 s, which
  put the p99 over its target. It now waits for one.

An independent test on real processes then found seven wrong answers, which `FederationTest` now covers.

- The importer judged plausibility again. A federate sends a confirmed relocation or a dragged marker only once, so the track stayed behind and
  refused later amendments for good. The federate's owner has judged, so its position is now implausible only against another id of a merged track.
- A reused id kept the importer's amendment. The importer now declares a new track. The first attempt took any drop without an operator as the
  sign, which is also a sensor's drop; two of eight random seeds failed. It now needs the owner's clearing of the amendments too.
- Two exported ids that convert to one shared the base of their differences, which invented positions. The second now gets a hashed id.
- For an import that is an alias, the audit read the tombstone and not the primary, so a value that was retracted during an outage stayed.
- A merge at the exporter removed the importer's amendment of the alias in both clusters. The primary now inherits it, and exports it to that federate alone.
  Merging at the importer too was rejected by reasoning, because separations would then have to cross outages. Copying it as a local amendment
  would have outranked the federate's later decisions.
- A filter on an id prefix lost an aircraft, with its emergency, once an automatic merge had given it another primary. Any merged id now passes.
- Ids were converted once per stream, so a third cluster that was added later missed amendments of its tracks. A new federate now restarts all streams.
- A second test showed that the inherited amendment could not be withdrawn, because a clearing alone counted as a retraction. A clearing is now a statement,
  and a revocation clears what was inherited. A clearing during an outage must reach the exporter before the alias's retraction has dropped it.
- A cluster's own emergency did not reach a third cluster that lacked the track while a federate moved it. That position now crosses once.
- A separated primary returns to its own position without a later time, so the federate kept the alias's position, 5.5 km off, and lost a stale mark (2 of 630 tracks
  in a record). The importer now dates that position one time unit later, and extends the mark over it.
- An alias's two alerts were cancelled while its track was outside the filter. The export then had only the later one, as ended, which the importer took to replace the earlier one,
  so it showed that until its expiry (1 of 1,310 tracks in a record). Only a lasting alert now replaces an omitted one, which [showed for 5.5 s in 0.4.0](bug-federate-shows-cancelled-alert.md).

## Measurements

`two-brigades` as real processes on 32 cores, seed 301, shortened to 22 s of warm-up and 48 s of load, with the gateway's kill at 28 s and no separation.
The runs alternated with `connected = false`, three each, before the handover was shortened. The first pair ran on a host that was short
of processor time: its unfederated run had 104 violations, and its federated run had none, a failover of 4.25 s and a p99 of 5.76 s. The other two pairs had no violation:

| ms | Not federated | Federated |
| --- | --- | --- |
| Own tracks at fast posts, p50 | 721 to 727 | 722 to 725 |
| The same, p99, in the cluster without a fault | 1,055 to 1,056 | 1,051 to 1,053 |
| The same, p99, in the cluster that lost its gateway | 1,306 to 1,310 | 1,433 to 1,489 |
| Own tracks at radios, p99, in that cluster | 1,731 to 1,844 | 2,049 to 2,261 |
| Federated p50 | | 2,276 to 2,283 |
| Federated p99 | | 5,261 to 5,393 |
| Gateway failover | | 3,554 to 3,658 |

In so short a run the failover is a tenth of the measured time, so it sets each p99. The cluster that lost its gateway exceeds the
limit of 10% there.

`lab simulate-scenario`, `two-brigades` at scale 0.25 with 380 s of load, one kill and a separation of 20 s:

| ms | Federated p50 | p99 | Maximum | Failover | Convergence |
| --- | --- | --- | --- | --- | --- |
| Handover after two missed reports | 2,237 | 3,425 | 11,305 | 3,415 | 2,925 |
| Handover after one | 2,239 | 2,602 | 8,314 | 3,160 | 2,765 |

`corps-federated` ran in the simulator with all 240 posts, at scale 0.02 and for 30 s, before the handover was shortened. No brigade had a violation. The failover took
3,940 ms, and the federated p50 2,274 ms. The loss of a post sets the p99s of so short a run: 8,259 ms across clusters, and 1,537 to 1,724 ms for own tracks.

`two-brigades` then ran once as real processes at its full length and load, with seed 73103 and the separation of 10 minutes. The host withheld 12% of the processor time, and
`multi-sensor` shared the 32 cores during the separation. There was no violation. The federated p50 was 2,282 ms, the p99 2,968 ms and the maximum 8,621 ms. The failover took
3,651 ms and the convergence 4,625 ms. Own tracks had a p99 of 1.19 s at fast posts and 1.66 s at radios in both clusters; no run without a federate was made beside it.

`corps-federated` [failed on real machines](where-the-time-goes.md).

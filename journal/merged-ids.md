# Merged ids

**Problem.** Two sensors that report one object under two ids made two symbols. Marking one hostile left its twin unknown. The ids
are usually in different shards, and no transaction spans shards.

## Decision

A merge is one more fact, `MergeState`, of which the alias and its primary each hold a copy. Its phase only advances, so the join orders the copies.

| Phase | Saved at the alias | Then at the primary |
| --- | --- | --- |
| `MERGING` | The decision. The alias is still shown and takes its requests. | It accepts the alias and joins its facts, or refuses. |
| `MERGED` | It becomes a tombstone, and redirects requests. | It joins the last facts, and lists the alias. |
| `SEPARATING` | The decision. The alias returns. | It stops counting the alias's claims, and redirects its requests. |
| `SEPARATED` | It joins what the primary held for it. | It deletes those facts. |

`MergeCoordinator` runs at the alias's owner. It reads both saved copies from the picture, and submits a step to the one that is behind. It has no
state that a takeover could lose. `AliasRouter` sends a request where the picture suggests, and follows an owner's redirection within the same 4.5 s.

## Options

| Option | Result |
| --- | --- |
| The alias stays a hidden live track, and its owner forwards each update | Rejected by reasoning: radios would carry both tracks, and each report would be saved twice. |
| The alias redirects from the decision on, as first designed | Rejected: its reports would be refused until the primary has it, and for as long as the primary is unreachable. The second transfer costs one version. |
| A field for the alias in each report and position | Rejected: it changes the report format and the codec. The alias is a suffix of the source's name instead, so a redirected report takes the ordinary fast path, and one radar's two numbers are two sources. |
| The tombstone of an alias is never collected | Rejected: a radio that misses the end would keep it for ever. The owner renews it once per expiry time. |

A simulated `multi-sensor` with 1,000 objects made 52,749 versions for 84,363 reports. Of those, 4,504 were steps of merges, and 564 carried all facts only because
the primary's own position had been stored anew. That position now stays among the hidden facts.

## What failed

- A post holds an alias's tombstone until the primary lists it, for at most about 5 s, so that clients never see both or neither. The first
  version held every such tombstone. `LagIsReported` failed, because a compacted tombstone also hid a later position. Only the next version is
  held now, so a post that is catching up can briefly show both or neither.
- An independent test on real processes found what the simulator's workload had avoided. A version omitted an alias's alert once the primary had a
  later one of its kind, so a separation lost it. A primary that nobody reports stayed at the alias's position; the merge now keeps its own. A
  cleared amendment returned at the alias, and an exercise could be merged with a real track.
- A removal of the primary first also ended the alias's alerts if it preceded the merge. A gateway exported the alias's qualified source
  name, which its federate rejected. A federate knows no merge, so it gets an alias's alert as received at the merge, and shows it as uncertain
  after an earlier removal of the primary. It keeps that alert on the primary if a separation completes while the link is down.
- The sensors of `MergeWorkload` first ran during `SuccessiveWrongClocks`, which has no load otherwise. Seed 234 then showed the
  [remaining limit](bug-suspend-hides-age.md) of a machine whose uptime stops: 0.75 s after a suspension of 17 s it stated a lag of 338 ms, because no
  peer had yet corrected its time. That has nothing to do with merges, and remains a limit. The workload now runs only with the ordinary load.
- An operator's decision first went to the primary that the post's picture named. Just after a separation, that amended or dropped the wrong track
  in 5 of 12 tries on real processes. A decision now goes to the owner of the id that it names, which costs an alias one more round trip.
- A cut-off post keeps an alias's unsaved facts in its primary's contact. After a separation elsewhere, no saved version of the primary covered them, so a cancelled
  emergency stayed there. They now return to the alias's contact.
- One of 3,600 further simulator seeds lost a saved emergency. An alias and its primary, itself an alias, were separated together. The middle track returned with its old copy of the
  alias's merge and accepted the alert, while the alias completed its separation at the root and so never fetched it. A script then lost it in six of six timings. A track now takes no request of
  its aliases, and no new merge, until its own separation is complete, and the root takes no step for the alias of a separated track. Fetching the facts once more before their deletion was rejected by reasoning,
  because the root's copy of the merge deletes them too when it arrives.
- An alert that the alias saved after the first transfer was only in its tombstone until the second. With the primary's group cut off in between, an independent test had 15 of 120
  emergencies hidden until the link returned. The alias now stays until its primary has an alert of each kind that it shows. Comparing single alerts was rejected by reasoning, because a device that repeats its alert
  would never let the merge end.
- An alias that was separated and at once merged into another track could become a tombstone before its former primary had returned its facts, and an alert among them stayed there.
  One of 6,000 seeds found it. A merge now completes only after the alias's separation.

## A track number that gains its address

The ASTERIX feed continues such a track as `icao:ADDRESS`, and withdraws the number's id, to which it now adds the address. The number's id is
the smaller one, so a merge renames the aircraft. It therefore happens only if an operator has amended the number's track. In
`AsterixDecoderTest`, the expected reports gained that one.

## Limits

- Release 0.5.0 replaced [the rules](rules-per-id.md) by which facts move, and with them this design's limits on decisions, positions and results.
- The history of an alias ends with its drop, and continues under the primary's id.

**Tests.** `MergeTest` scripts each rule on simulated posts with a radio. Every sixth simulator seed adds a run with `MergeWorkload` and `MergesConverge`.

# A radio's shards stall when it loses both standbys

Found by `lab simulate-scenario scenarios/area-jamming.toml --scale 0.03` with [replica groups](replica-groups.md). Fixed.

**How it shows.** The check fails with two stalls of 6.0 and 6.9 s on the majority's side. No update is lost, and no track goes back.
At 212.3 s the jammer moves to both standbys of the radio `finch`, which owns shards 74 and 75. The radio is then the only member.

| Time after the fault | Grant |
| --- | --- |
| 4.1 s | The radio, with `heron` as its standby. The jammer has just left `heron`. |
| 5.5 s | `heron` takes both shards over, although the radio is healthy. |

The checker also lists nine false takeovers at other times of that run. In each, a standby replaces a healthy radio owner.

**Cause.** An unmonitored peer is never marked silent, so `PeerLink.applyHeader` counts the datagrams that an outage removed as loss.
That stale estimate, up to 61%, later triggers `SelfAssessment.isRadioPathJammed`. A new standby then judges a healthy radio owner
impaired, or the radio declares itself impaired and suffers a second takeover. One false takeover was traced in full.

**Fix.** `PeerLink` treats a gap longer than the detector's timeout as the end of
an outage. With it, the scenario has no violation and no false takeover, and its longest stall is 4.4 s. The test below measures 4.1 s. Seed 2 of the scenario has no violation either, but one stall of 60 s,
presumably of a wholly jammed group.

**Test.** `AreaJammingTest.jammerMovesToBothStandbysOfARadio` makes such a move among 11 posts, and measured 5.8 s. It uses seed 2,
because seeds 1 and 3 stay within the bound, at 4.1 and 3.9 s. No test shows the nine false takeovers.

**The uncounted stalls (R58).** One simulated run with seed 56304, `--scale 0.03 --warmup 15 --duration 100`, had no stall over 3.2 s. The earlier runs with stalls of 28 and 60 s were not repeated,
but seed 2 with `--scale 0.01 --warmup 15 --duration 150` had five of 25 to 28 s. The checker named the group of each, and all of its members were jammed.

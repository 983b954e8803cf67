# The state of the bugs in the records of 0.2.0

Each linked file names the bug's test.

| Id | State | Details |
| --- | --- | --- |
| K1 | Not a bug | The brief promises survival of a single loss. |
| K2 | Open | [fenced-results-are-lost](bug-fenced-results-are-lost.md) |
| K3 | Fixed, except for images of whole bundles | [two-old-disks](bug-two-old-disks.md), [old-clean-copies](bug-old-clean-copies.md), [quorum-of-empty-disks](bug-quorum-of-empty-disks.md) |
| K4 | Fixed | [truncated-lineage](bug-truncated-lineage.md) |
| K5 | Fixed | [corrupt-last-frame](bug-corrupt-last-frame.md) |
| K6 | Fixed | [clock-step-expires-tracks](bug-clock-step-expires-tracks.md), [fast-clocks-at-cold-start](bug-fast-clocks-at-cold-start.md) |
| K7, K14, K27, K77, K93 | Fixed in 0.2.0 |  |
| K8 | Fixed; replication was never promised | [audit-entries-missing](bug-audit-entries-missing.md), [audit-log-not-replicated](bug-audit-log-not-replicated.md) |
| K9 | Fixed | [upgraded-value-without-source](bug-upgraded-value-without-source.md) |
| K10 | Partly fixed | [copy-after-takeover](bug-copy-after-takeover.md), [copy-after-restart](bug-copy-after-restart.md), [very-late-copy](bug-very-late-copy.md) |
| K11 | Fixed | [rounding-moves-track-back](bug-rounding-moves-track-back.md) |
| K12 | Open | [forced-recovery-goes-back](bug-forced-recovery-goes-back.md) |
| K13 | Fixed for a post that knows of its fencing | [fenced-results-are-lost](bug-fenced-results-are-lost.md) |
| K15 | Fixed by a refusal | [later-decision-superseded](bug-later-decision-superseded.md) |
| K16 | Fixed | [standby-lag-too-low](bug-standby-lag-too-low.md) |
| K17, K18, K24, K29, K33, K70 | Not reproduced | Independent tests tried each on real posts. |
| K19 | Fixed | [console-ages-after-sleep](bug-console-ages-after-sleep.md) |
| K20 | Fixed | [watch-once-exit-status](bug-watch-once-exit-status.md) |
| K21 | Fixed | [takeover-resets-rules](bug-takeover-resets-rules.md) |
| K22 | Partly fixed | [feed-sender-identity](bug-feed-sender-identity.md) |
| K23 | Partly fixed | [keys-after-forced-recovery](bug-keys-after-forced-recovery.md) |
| K25 | Fixed for identities and alerts; positions by design | [overtaken-identity](bug-overtaken-identity.md) |
| K26 | Fixed | [spurious-replica-state](bug-spurious-replica-state.md) |
| K28, K65, K75 | Open | [processor-overload](bug-processor-overload.md) |
| K30 | Fixed in the simulator; `chaos` on 24 posts still has [other or the same stalls](figures-before-0.4.0.md) | [post-reaches-only-radios](bug-post-reaches-only-radios.md) |
| K31 | Fixed after a clean stop; open after a crash | [crash-without-partner](bug-crash-without-partner.md) |
| K32 | Partly fixed | [cut-off-restart-serves-nothing](bug-cut-off-restart-serves-nothing.md), [restart-withholds-stored-tracks](bug-restart-withholds-stored-tracks.md) |
| K35 | Open | [pair-cut-off-together](bug-pair-cut-off-together.md) |
| K36, K74 | Open | [slow-link-results-unknown](bug-slow-link-results-unknown.md) |
| K40 | Fixed | [feed-can-drop-tracks](bug-feed-can-drop-tracks.md) |
| K42 | Open | [missed-revocation](bug-missed-revocation.md) |
| K44 | Fixed | [unlimited-handshakes](bug-unlimited-handshakes.md) |
| K48, K57 | Partly fixed; K48's script still had a gap of 5.8 s | [post-lost-during-move](bug-post-lost-during-move.md) |
| K49, K62 | Open; the stall is shorter | [link-rate-fall](bug-link-rate-fall.md) |
| K50 | Partly fixed; three stalls remained on 24 real posts | [radio-majority-stalls](bug-radio-majority-stalls.md) |
| K51, K52 | Fixed in the simulator; K51 still shows on real posts | [gray-failure-takeover](bug-gray-failure-takeover.md) |
| K53 | Fixed | [move-to-radio-stops-shard](bug-move-to-radio-stops-shard.md) |
| K54 | Fixed in the simulator; `chaos` on 24 posts still has [other or the same stalls](figures-before-0.4.0.md) | [partition-stalls-majority](bug-partition-stalls-majority.md) |
| K55, K66 | Open | [cut-path-delays-picture](bug-cut-path-delays-picture.md) |
| K58, K61, K64 | Open | [busy-radio-lags](bug-busy-radio-lags.md) |
| K59, K63 | K63 is fixed; K59 is open | [relay-failure-delays-radio](bug-relay-failure-delays-radio.md), [busy-radio-lags](bug-busy-radio-lags.md) |
| K60 | Open | [unpublished-updates](bug-unpublished-updates.md) |
| K68 | Fixed in the simulator; `chaos` on 24 posts still has [other or the same stalls](figures-before-0.4.0.md) | [cut-off-radios-keep-offering](bug-cut-off-radios-keep-offering.md) |
| K69 | Open | [restarted-radio-lags](bug-restarted-radio-lags.md) |
| K71, K73 | Open | [reports-fail-during-takeover](bug-reports-fail-during-takeover.md) |
| K81, K94 | Fixed | The guarantees refer to the known issues, and the README's figures are the product's. |
| K85 to K88 | Restored | What the system cannot pass is expected to fail. |
| K82 to K84, K89 to K92 | Made stricter, with the stated exceptions | [weak-checkers](bug-weak-checkers.md), [standby-lag-too-low](bug-standby-lag-too-low.md) |
| K45 | Fixed | [replayed-handshakes](bug-replayed-handshakes.md) |
| K46, K47, K80 | Partly fixed; the rest is by design or would be a feature | [certificate-renewal](bug-certificate-renewal.md), [ignored-request-parts](bug-ignored-request-parts.md), [misspelled-jvm-option](bug-misspelled-jvm-option.md) |
| K41, K43 | Not a bug | Posts are trusted until they are revoked, and a client cannot know of a revocation that it has not received. |
| K79 | Not a bug | The documents state each behaviour. No test has used ATAK or WinTAK. |
| K56 | Not reproduced | In three simulated power losses of 24 posts, each standby was installed within 1 s of its grant. |
| K78 | Not reproduced | While 300 consoles connected to 60,000 tracks, the slowest of three requests took 2.8 s. |
| K38 | Not reproduced | Roles settle within 55 s in the simulator; see `PlacementTest`. |
| K34 | Open as K28 | Shards also saved nothing for up to 270 s on 16 starved cores; see [processor-overload](bug-processor-overload.md). |
| K39, K76 | Not a bug | The step time and the use of processor and memory still miss their targets, which are no promises. Their effect on one is K28. |
| K37, K67 | Not a bug of a brigade | The brief has 24 posts, and the README's limits state both. Neither was measured again on real machines. |
| K72 | Not reproduced | A simulated run with 150,000 tracks, not 600,000, accepted all steady reports. It found [another bug](bug-burst-ends-log-following.md). |
| K95 | Not a bug of the product; partly done | [The figures of 0.3.0](figures-before-0.4.0.md#simulator) states which seeds ran. They are fewer than 100,000. |

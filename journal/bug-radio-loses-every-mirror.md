# Two losses left a radio without any mirror

Part of [busy-radio-lags](bug-busy-radio-lags.md). Found by a trace of `double-loss` on 24 real posts. Partly fixed: one of six later runs still had it.

**How it showed.** In each of three runs, one radio started a new stream, and was 24 to 32 s behind. [The figures](time-after-faults.md#double-loss-traced) are those of the first column.

**Wrong guess.** I had expected the loss of a relay and both backups. No radio lost three posts at once: each had given up a mirror, or had never got it.

| Cause | Fix |
| --- | --- |
| After a double loss the distant backup relays, until a near post has a mirror. That planned change discarded the distant post's state, and the next mirror takes 15 to 25 s. Two radios lost their new relay 2 and 6 s after it. | A relay that ends a stream converts its encoder to a mirror. A former second backup returns to that role. No message changes. |
| A stream ended 4 s after its resumption, with the relay unchanged. The trace lacked the reason. It fits a planned change to a first backup whose loss the radio had yet to see. | The same: the relay then continues from its own mirror. |
| The ranking of a cold start made a near post the second backup of up to three radios, for good. It was lost together with the relay. | A distant post replaces it, unless it has the last mirror. |
| A transfer got what the donor's uplink had below 80%, and at least 2%. The near posts' mean is up to 80%, so 6 MB could take 5 minutes. | It gets at least 15%. |
| A new relay waited 2 s for the distant backup to attach, which took 2.1 s, and then was the donor itself. | It waits 4 s, and not at all without another backup. |
| A post takes one transfer at a time. In the simulator, one that no relay awaited any more blocked four radios' backup. | A transfer ends 5 s after its last invitation, also at the donor. |

The first, second, fifth and sixth fixes alone gave the table's second column. Two of its runs had near second backups by chance.

**Rejected.** A planned change could wait for the second mirror. That keeps the radio on its distant relay, where it has a tenth less of its link, for twice as long.

**Cost.** A former relay holds its state for 30 s, unless it becomes a backup. A transfer can take a busy uplink beyond 80%. The fast posts' p99 in `double-loss` is unchanged; `brigade` and `field` were not run.

**Tests.** `MirrorTest.formerRelayContinuesWhenItsSuccessorIsLost`, `distantPostReplacesANearSecondBackup` and `replacedBackupCancelsItsTransfer`.
`newRelayWaitsThreeSecondsForTheSurvivingBackup` and `PacingTest.backgroundTransferKeepsATenthOfAFullUplink` cover the two limits.

## Still open

With seed 56202, a radio replaced its ready first backup at 96 s, to follow the ranking. Its second backup was killed at 102 s, and had been the donor. At 135 s the radio replaced the first backup again.
Neither new backup had a mirror when the relay was killed at 177 s. The trace lacks the transfers' progress; the only possible donor was the near relay, and 15% of its link carry a mirror in 30 to 55 s.

I did not try the two obvious changes. A ready backup could stay until its replacement is ready, which needs a third name in `SetBackups`. And a relay without any mirror could serve the distant backup first, which then
becomes the donor.

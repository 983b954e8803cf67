# The Java client showed a merged track twice (CL21)

**Found by** an independent test of clients and connectors.

**How it showed.** After a failover to a cut-off post, `watch` showed the primary and its alias, and `readTrack` returned the
alias's older position.

**Cause.** The client ordered each id by itself, and ignored `merged_ids`.

**Fix.** A primary that lists an alias counts as a post's omission of that alias, so the existing rules for omissions apply. A
read returns the primary instead. A later primary that lacks the alias releases it, and takes its own position even if that is
older.

**Test.** `ClientPictureTest.aliasIsShownOnlyWhileItsPrimaryDoesNotListIt`,
`ReadFailoverTest.aliasFromBeforeItsMergeIsReadAsItsPrimary`.

**Cost.** One entry per alias.

# MG2: a drop from before a merge dropped the other id

**Found by** an independent test of the fixes to merges.

**How it showed.** An operator dropped a track whose sensor's clock led by 4 s. It returned, and was merged 1.5 s after the drop. The other id lost its values, and was gone after a separation.

**Cause.** The drop covers the leading report, so its end lay after the merge's start. That end, and not the time of the decision, selected the ids. [The copies at a transfer](bug-decision-meets-merge-steps.md) had
extended this to the alias's drops.

**Fix.** A copy compares the time of the decision. The view cannot change without a cluster version, so a primary that accepts a merge turns the rest of its earlier drop into one of its own id.

**What failed (MG8).** Only shortening that drop showed the leading report's values again, as the same test found.

**Test.** `MergedIdsOrderTest.dropThatCoversALeadingClockLeavesAnIdThatIsMergedSoonAfterwards`.

**Cost.** Such a track stores a second drop.

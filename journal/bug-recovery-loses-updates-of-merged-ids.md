# NO1: a merge or a separation on one side of a forced recovery hid the other side's updates

**Found by** an independent test of the operator's tools.

**How it showed.** A cut-off site saved an emergency for `b`, while the other side ran `force-recover` and merged `b` into `a`. After the
return no post showed the emergency. Amendments and cancellations were lost too, also with a separation and with the sides exchanged.

**Cause.** A restoration joins one track. The facts reached an alias's tombstone, which nothing reads after the merge, or a former primary, which deletes them.

**Fix.** `RestoredMerges` returns such a merge to the step that moves facts, and the ordinary coordinator completes it.

- An alias that gains statements starts its merge again, 1 ms later.
- A restoration never completes a separation.
- A former primary that gains an alias's facts starts the separation again.
- If the sides have merged one id into two different tracks, both merges end, and all three tracks are shown.

**Second find.** In simulator seed 480, a separation moved a track back to its own position just after a new generation began. A restarted post took
that for a lost position, showed its old version, and restored the alias's position. A position of an id that has left now counts as no later one, and a
restored separation returns the track to its own position.

**Rejected.** The returning post could route each fact to the id that shows it now. It cannot do that for facts that only the new generation has.

**Test.** `RecoveredMergeTest`, of whose 16 first cases 14 failed before.

**Cost.** One further version at the alias and at the primary.

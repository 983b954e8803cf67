# A returning post showed an expired state for ever

**Found by** an independent test of the core.

**How it showed.** A post was off while the cluster restarted. A track expired, and after its tombstone was collected it
was entered again with an earlier observation and a long validity. The returning post kept its own expired state and hid
every later version, while it was `connected`. A pair that returned two expiry times after `force-recover` hid an emergency
in the same way.

**Cause.** A post retains a state of an earlier generation until the owner's position is at least as new. Past the
retention, that state is no longer submitted, so nothing ended the wait.

**Fix.** Such a state is released. If the post has shown it, it first shows a tombstone, so that no live track moves back.

**Test.** `GenerationTest.statePastItsRetentionDoesNotHideAnOlderObservation`.

**Cost.** None.

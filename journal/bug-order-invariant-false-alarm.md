# The simulator took the end of a revived alert for a reversal

**Found by** seed 535 of the simulator, at `604217a3`.

**How it showed.** An operator dropped a track. An alert from 2.7 s earlier was raised within the tolerance between two clocks, and
its sensor's delete, also from before the drop, ended it. `LaterRequestNeverReversed` reported that the delete reversed the drop.

**Cause.** [That delete now applies](bug-delayed-alert-returns.md), and leaves the track dropped, as the operator decided.

**Fix.** The invariant permits an earlier withdrawal after an operator's drop only if an alert, dated from 5 s before that
drop up to the withdrawal, can have been applied between the two. The product is unchanged.

**A second case.** In seeds 8239 and 10661, a withdrawal was saved after a later alert without a fix, which another request had already
ended. The invariant now permits that only if a post has shown a version between the two that has no alert.

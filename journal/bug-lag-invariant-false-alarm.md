# The simulator reported a lag for a track that had expired

**Found by** seed 2030 of the simulator, at `49b3a496`.

**How it showed.** `LagIsReported` said that a restarted post had lacked a version for 30 s. That version had expired, and
no post showed it any longer.

**Cause.** The invariant asked whether the newest saved version could have ended, but dated the lag by the newest shown one.
A report had created the track again 80 ms before, and no post had shown it yet.

**Fix.** The newest shown version must not have been able to end either. The product is unchanged.

**Test.** That seed, which passes at that commit with the correction.

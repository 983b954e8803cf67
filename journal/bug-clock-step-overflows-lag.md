# A clock step made an unconfirmed standby current (fixed in 0.4.0)

**Found by** simulator seed 260, before any release had the fault.

**Symptom.** A first standby stated a lag of -9.2e18 ms for a shard that it lacked updates of.

**Cause.** A standby that no member has confirmed has the time `Long.MIN_VALUE`. Subtracting a step of cluster time from it overflowed.

**Fix and test.** The time is bounded first. `StandbyLagTrackerTest.clockStepMakesNoUnconfirmedStandbyCurrent` failed before.

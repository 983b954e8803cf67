# Two recoveries of one shard block each other (fixed in 0.4.0)

**Found by** the independent test of an upgrade, once. A shard stayed stopped for over 90 s, although both of its disks were running again.

**Probable cause.** The logs show only that the owner returned just after the standby had begun to recover alone. The code then allows this:
the owner copies its higher log to the standby, whose own copies follow the replaced log and can never be complete. That standby also repeats its
prepare phase as soon as it sees another ballot, so it defeats each of the owner's between its two phases.

**Fix.** A copy whose source was replaced starts again. A prepared post leaves a rival the time for its vote.

**Tests.** `ShardSenderTest.copyStartsAgainIfAHigherLogReplacesItsSource` and `ProposerTest.preparedAttemptLeavesARivalTheTimeForItsVote` failed before.
A simulated return of the owner at eight different times did not reproduce the whole fault.

**A wider search (R55).** Five simulated posts stopped cleanly and started again, while the owner was cut off and had the highest log. It returned at 280 different times, on LAN and satellite links, with one and two standbys.
In 80 of those runs the standby's copies were also held up until after that return. The shard always saved again, after at most 6.2 s. Those 80 runs were repeated with both fixes undone. A few took up to a second longer, but none stopped.
So the cause remains probable, and is not proven.

# An alarm called a running post unreachable

**Found by** the independent test of the operator's tools.

**How it showed.** Four posts of 0.2.0 were stopped in turn, and three were started with 0.3.0. Every shard stopped, and
`pair_unreachable` called a running post unreachable.

**Cause.** The alarm used one wording for a lost member and for one that had restarted. The shards stopped because the
handoffs had made the last two posts the pair of every shard, and 0.2.0 records no clean stop.

**Fix.** The alarm tells the two apart. The stop itself is [a documented limit](bug-upgrade-without-partner.md): without the
record, the disk equals an old copy, and trusting it can lose saved updates. The upgrade steps now state this.

**Test.** `AlarmMonitorTest.reachableMemberOfAStoppedShardIsNotCalledUnreachable`.

**Cost.** None.

# N25: after a planned stop, one missing post stopped every shard

**Found by.** An independent test of outages.

**Symptom.** Five posts were stopped in turn with SIGTERM, and all but the last were started. Every shard was withheld
until `force-recover`.

**Cause.** The handoffs left the last two posts as the pair of every shard. `LogSearch` needed both disks of a restarted
pair, because either can be an old copy.

**Fix.** A process that stops cleanly appends its incarnation number as its last record (`CleanStops`). Any copy with
that record is complete, and either member syncs an update before it is saved. So if the partner stays unreachable for 3
s, that disk alone starts a new generation. `model/takeover.pml -DCLEAN_STOPS` holds, with 17.7 million states.

**Rejected.** Ending the handoffs earlier would spread the roles, but every post that stopped with a role would stall
its shards while the others still run. The roles still gather at the last posts, so losing two of those can stop many
shards.

**Test.** `RestartWithoutPartnerTest`.

**Cost.** A record type in data format 3 and a field in protocol 6. The stop of 0.2.0 before an upgrade leaves no such
record.

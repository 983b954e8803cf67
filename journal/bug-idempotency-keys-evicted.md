# Idempotency keys were evicted by count (N6)

**Found by** the independent tests of the clients and of the core.

**How it showed.** After 10,000 amendments in 18 s, a repeated drop was applied again and removed a live track.

**Cause.** `ShardLog` kept the newest 4,096 operations of a shard, whatever their age.

**Fix.** An operation has the cluster time at which it was sequenced, and stays for 30 minutes. The newest 4,096 still
stay at any age. A shard with 32,768 refuses new decisions as `overloaded`. Names with a key are refused from 8,192, so
that sensors cannot block operators.

**Test.** `RequestOrderTest.burstOfDecisionsIsRefusedBeforeAKeyIsForgotten`.

**Cost.** A shard sustains 18 decisions a second. An operation takes 9 more bytes. For 30 minutes after a burst, each
new standby of the shard receives up to eight times as many operations as before; that time was not measured.

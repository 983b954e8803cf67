# A gateway with an older picture of an unreachable shard revived a dropped import

**Found by** one seed of `lab simulate --federation` during the first fixes of 0.5.0. That seed, 56409, passes at `22a547a0` on a second try, so the history was built directly from its description.

**How it showed.** A drop was saved and exported while the second gateway heard nothing. Then all members of its shard stopped, the first gateway among them, with their disks intact.
The second gateway started a stream, and the federate showed the track again.

**Cause.** A stream starts only from a picture that is as recent as the previous stream. That check used the picture's lag, which omits the shards without a live member.

**Fix.** The exporter applies the check to each shard. It sends nothing of one that fails it, and the stream is incomplete until that shard is current, so the importer retracts nothing and shows its lag.

**Test.** `FederatedGatewayTest.gatewayWithAnOlderPictureOfAnUnreachableShardRevivesNothing`.

**Costs and limits.** While a new stream waits for such a shard, the federate gets none of that shard's tracks that it lacks, audits no import, and raises `federate_lagging`. If a forced recovery loses the drop itself,
the import returns with its origin.

# A resumed gateway dropped live imports (FE2)

**Found by** the independent test of federation in 0.4.0, on real processes.

**How it showed.** After a pause of 6 s, the importing gateway dropped the tracks that the other had imported meanwhile, and reverted amendments, for up to 5.5 s.

**Cause.** It kept its stream, took the buffered frames as current, and audited the newer picture against them. A failover to an exporter whose picture lags had the same effect, by the code.

**Fix.** A gateway that has not run for 1 s discards its stream. The audit and a new exporter [wait until their data is recent](federate-statements.md).

**Test.** `FederatedGatewayTest.resumedGatewayRemovesNothingThatTheOtherHasImported`.

**Cost.** A pause of over 1 s costs a new stream. An exporter that lags by 10 s starts its stream 9 s later.

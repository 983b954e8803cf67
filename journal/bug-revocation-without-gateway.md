# A revocation removed nothing while the gateways were down (FE16)

**Found by** the independent test of federation in 0.4.0, on real processes.

**How it showed.** `revoke-federate` succeeded, and the federate's tracks and emergency stayed.

**Cause.** Only the configured gateways retracted them, although that needs no key.

**Fix.** The two fastest reachable posts do it.

**Test.** `FederatedGatewayTest.revocationRemovesTheImportsWithoutAGateway`.

**Cost.** Every post of a cluster with a revoked federate sorts the roster ten times a second.

# One address took every connection

**Found by** the independent test of the operator's tools.

**How it showed.** A health check that left 2,048 connections open made the post answer 503 to all other clients for 10
minutes. The 512 connections of feeds and TAK clients had the same flaw.

**Cause.** `ConnectionQuota` admitted connections in order of arrival, whatever their address or credential.

**Fix.** At the limit, a new connection evicts the least recently used one of the first group that has any: those that
have made requests only without a token, those of an address that has over half of all, and the unauthenticated ones of
the address that has the most. A fixed limit per address was rejected, because all consoles can be behind one address.
So was an equal share for every address, with which a few hosts without a credential could displace those consoles.

**Test.** `ConnectionQuotaTest`.

**Cost.** An accept at the limit scans all connections. A client that leaks authenticated connections still excludes the
others at its own address.

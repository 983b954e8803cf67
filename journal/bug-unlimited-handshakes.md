# K44: TLS handshakes and paths outside /v1 had no rate limit

**Found by.** A review of the documented limits.

**Symptom.** One host without a credential could make a post compute handshakes, metrics and map tiles without a bound.

**Cause.** The rate limits applied only after a token was read.

**Fix.** `HandshakeLimiter` closes an address's excess connections at the HTTPS and TAK ports before their handshake. An
HTTPS connection that sends a valid token is refunded, so a sensor that connects for every request is not limited.
`Router` limits the requests outside `/v1` per address.

**Rejected.** A limit on all addresses together would let one host lock out every console.

**Test.** `HandshakeLimiterTest` and `BlockedRequestApiTest.requestsWithoutTokenHaveRateLimit`.

**Cost.** Clients that share an address with a flooding host share its limit.

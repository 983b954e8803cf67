# Replayed initiations blocked new handshakes (K45)

**Found by** the project's own records, which called it a delay.

**How it showed.** While ten recorded initiations were replayed to each of two transports, they completed no handshake
in 10 s.

**Cause.** A responder answered one new initiation per 50 ms and kept four unconfirmed keys. Replays have a valid tag,
so they took every turn and displaced the peer's key.

**Fix.** A responder answers one initiation a second directly. It answers any other with a cookie, and the initiator
repeats its packet with that cookie under the tag. A replay cannot have the present cookie. Timestamps, as in WireGuard,
would shut out a post whose clock was set back.

**Test.** `UdpTransportTest.replayedInitiationsDoNotDelayANewHandshake`.

**Cost.** Handshake packets have 8 more bytes, and a second handshake within a second takes one more round trip.

**The rest of K45** is no bug. The promise is encryption between posts, not the concealment of sizes and timing, and a
post that forwards a message holds the whole picture anyway.

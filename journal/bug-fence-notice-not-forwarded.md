# Fenced posts did not tell each other of the fence

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A survivor reached only one fenced post. That one refused requests, but the others did not, so they
could answer `saved` for reports that no member got.

**Cause.** Only the survivors sent the notice, and it did not name the fenced posts.

**Fix.** The notice names its issuer and all retired posts. A post that has it from the issuer forwards it to those each
second. A forwarded notice also ends when the forwarder is retired, so that the lie of a captured post does not outlast
its revocation. For the same reason it is not forwarded again.

**Test.** `UdpTransportTest.forwardedNoticeOfRetirementLastsUntilItsSenderOrIssuerIsRetired` and
`noticeOfRetirementIsNotForwardedToAMember`.

**Cost.** One small packet a second from a notified post to each other fenced post. After a mistaken `force-roster`, the
other posts refuse requests sooner.

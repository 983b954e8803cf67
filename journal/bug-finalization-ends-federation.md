# A finalized cluster lost its federate of 0.4.0

**Found by** the test of a rolling upgrade, before the release.

**How it showed.** Imports stopped at `finalize-upgrade`.

**Cause.** A gateway's handshake stated its cluster's version, which 0.4.0 refuses from 8 on.

**Fix.** It states the oldest version of its build, because the gateways' messages are unchanged. The next release must accept that version from a gateway, although its own oldest is 8.

**Test.** `FederateChannelsTest.handshakeStatesAVersionThatThePreviousReleaseAccepts`.

**Cost.** None.

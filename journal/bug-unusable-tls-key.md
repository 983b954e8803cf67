# A post accepted a TLS key with which every handshake failed (N48)

**Found by** the independent test of the operator's tools.

**How it showed.** An RSASSA-PSS key that 0.1.0 served failed every handshake. `post --check` passed it, and also a
certificate that did not match its key, and another post's transport key.

**Cause.** BoringSSL loads such a key but cannot sign with it. Nothing compared a key with its certificate.

**Fix.** The JDK serves an RSASSA-PSS key. The start and `post --check` sign and verify once, and the check compares the
transport key with the roster.

**Second find.** A later test showed the same for an Ed448 key, which is now refused. Giving it to the JDK was a wrong
guess: that passes with a Java client, but fails with OpenSSL.

**Test.** `ServerTlsTest` and `AdminResultsIT.checkRefusesAnotherPostsKey`.

**Cost.** None.

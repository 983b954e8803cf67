# An expired TAK certificate resumed its session

**Found by** the independent test of the operator's tools.

**How it showed.** A TAK client whose certificate had expired got the picture by resuming a TLS session.

**Cause.** A resumed handshake skips the trust manager.

**Fix.** `TakServer` compares the certificate's expiry with cluster time after every handshake, and closes the
connection.

**Test.** `TakServerTest.sessionOfAnExpiredCertificateIsNotResumed`.

**Cost.** None.

# A second TAK device with the author's package got no forced delete

**Found by** an independent test of the clients and connectors.

**How it showed.** One of two devices with the same package created a marker and deleted it. The other got only a stale
mark.

**Cause.** Every connection with the certificate of a marker's source counted as its author.

**Fix.** A connection that has not reported the marker is not its author if that certificate dropped it, or if it was
observed over 5 s after the connection began. An operator's drop of an older marker still marks it stale on both
devices, because either can be its author from another post.

**Test.** `TakSessionTest.secondDeviceWithTheAuthorsCertificateGetsAForcedDelete`.

**Cost.** None.

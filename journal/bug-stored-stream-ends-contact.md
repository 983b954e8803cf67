# A stream of the stored picture ended contacts without their updates (CL3, RC5)

**Found by** an independent test of the clients and connectors, and a check of recorded client histories.

**How it showed.** When a restarted post caught up, every contact's symbol returned to its stored position.

**Cause.** A contact ends by the live picture, whose steps such a stream does not get.

**Fix.** Such a stream keeps a contact that only the live picture covers. It ends at the catch-up.

**Test.** `ReadStatusApiTest.streamOfTheStoredPictureEndsNoContact...`.

**Cost.** None.

# A refused 7700 stayed as a contact (CN8)

**Found by** an independent test of the clients and connectors.

**How it showed.** An ADS-B record with 7700 was refused during an outage, and became a contact. Saved records with 1200 did not end its emergency.

**Cause.** `SignalEndings` looked for the signal only in the saved picture.

**Fix.** It also reads the contact. A signal that only the contact has is ended without a kind, so that a refused record never leads to the end of another source's emergency.

**Test.** `LocalLayerApiTest.savedOrdinarySquawkEndsTheRefusedSignalOfItsSourceAlone`.

**Cost.** That cancellation also ends the same source's other alerts of the track.

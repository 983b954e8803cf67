# A refused 7700 stayed as a contact (CN8, OU7, OU14)

**Found by** an independent test of the clients and connectors.

**How it showed.** An ADS-B record with 7700 was refused during an outage, and became a contact. Saved records with 1200 did not end its emergency.

**Cause.** `SignalEndings` looked for the signal only in the saved picture.

**Fix.** It also reads the contact, which for an alias is its primary's (OU14). A signal that only the contact has is ended only there, so that a refused record never leads to the end of a saved alert. The first fix submitted a
cancellation without a kind, and an independent test of it (OU7) lost that source's saved evacuation request.

**Test.** `LocalLayerApiTest.savedOrdinarySquawkEndsTheRefusedSignalOfItsSourceAlone`.

**Cost.** The contact also loses other sources' unsaved emergencies, until they are saved.

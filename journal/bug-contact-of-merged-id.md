# The contact of a merged id was a second symbol, and kept a cancelled emergency (CL15, RC2)

**Found by** an independent test of the clients and connectors, and a check of recorded client histories.

**How it showed.** An id was merged during an outage. Its contact stayed beside the primary, with an emergency that was saved and cancelled.

**Cause.** Facts were moved to the primary only if the merge was known at their arrival.

**Fix.** They stay under the stated id, and are moved whenever the contact is computed.

**Test.** `AliasContactApiTest.contactOfAnIdThatIsMergedMeanwhile...` and `OutageEquivalenceTest`.

**Cost.** None.

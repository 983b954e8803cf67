# The outbox lost alerts, identities and sightings (CL6, CL7, CL11, RC1)

**Found by** an independent test of the clients and connectors, and a check of recorded client histories.

**How it showed.** Of an emergency and an evacuation request, one was saved. An older sighting replaced a newer one, a cancelled
emergency returned, and an entry that was decided before a saved one was answered `saved` and discarded.

**Cause.** A track had one entry, with one CoT type and one time.

**Fix.** The owner gets [every entry](accepted-requests.md) with its own times. Only an equal operation id makes an entry a repetition.

**Test.** `OutboxApiTest.everyEntryReachesTheOwnerWithItsOwnTimes`, `entryThatWasDecidedBeforeASavedOneIsSubmitted` and
`OutageEquivalenceTest`.

**Cost.** The outbox also has a limit of 10,000 entries.

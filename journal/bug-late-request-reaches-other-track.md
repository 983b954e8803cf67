# TR2, TR26, RC10: a request from before a merge changes the other track

Found by an independent test of the track rules and an independent record of requests.

**How it showed.** A late or repeated drop of an id that had since been merged ended the other track's emergency and identity (TR2, RC10). A repeated
amendment marked that track hostile (TR26).

**Cause.** `AliasRequests` made each decision the primary's own, whatever its time, and the router added the primary's alerts to a drop.

**Fix.** A moved decision names its alias in its operator, as a source does. The primary applies it to the ids that were merged with that alias at its
time (`SharedDecisions`). It also redirects a decision whose alias has left.

**Test.** `TrackModelTest`, `MergedIdsOrderTest.dropThatWasDecidedBeforeAMergeLeavesThePrimary`.

**Cost.** It needs cluster version 8, because 0.4.0 would store the alias as part of the operator's name.

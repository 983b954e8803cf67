# TR5, TR27, RC9, RC12, OP2: a merge or its end revives an ended alert

Found by an independent test of the track rules, of the operator's tools, and an independent record of requests.

**How it showed.** A cancelled or dropped emergency returned after a second merge (TR5, RC9), after a separation if its device had sent it twice
(TR27, RC12), and after the primary's expiry (OP2).

**Cause.** A removal covered an alias only from the root's scope, and stayed there. The alias's tombstone kept its own copy of the alert.

**Fix.** `SharedDecisions.copyToAliases` gives each alias the removals that concerned it, before any transfer and any end of a merge. An expiry
returns the facts as a separation does. An alias whose primary no longer exists ends the alerts of its tombstone.

**What failed.** The alias first inferred that last case from a step without facts. `MergeRaceTest` then lost emergencies in 3 of 4 runs, because the
refusal of an earlier phase has the same form. The coordinator now decides it, and has one step per alias in flight.

**Test.** `TrackModelTest`, `MergeRaceTest`.

**Cost.** The expiry of a merged track makes two more versions per alias.

# The view of federated facts during an upgrade

The fixes for FE9 and FE23 changed the view without a cluster version. An owner of 0.4.0 that took over could therefore show a cancelled alert again, or hide a federate's amendment.
The view is a function of the facts alone, so each gate is in the facts.

- **Cancellations.** One of version 7 covers only its own cluster in the view. The owner marks each other cluster's alert that it ends as expired, which 0.4.0 reads. Ignoring such a cancellation
  would have brought FE9 back until both clusters are finalized.
- **Amendments.** A local clearing outranks a federate's later amendment unless the facts have an empty entry in a reserved scope. An owner adds it from version 8 on, where it changes the view. An amendment
  that was hidden before the finalization shows at the next change of the track's facts.

Two options for amendments were rejected without being built. Deleting the replaced clearing would let a late, earlier amendment return. Giving it the form of an owner's clearing would read as a reuse of the id.

`FederateSourceTest` has a test for each gate. Neither runs release 0.4.0.

# N15: a sole voter with an empty disk granted epoch 1 again

- **Found by:** an independent test of the core, in 3 of 11 runs.
- **Symptom:** The voter named itself as the owner in epoch 1, the others named the first owner, and the voter stayed
  `recovering`.
- **Cause:** A start merges the state of the other voters. With none, the post became active from its own disk, and
  could propose before a digest told it of any decision.
- **Fix:** A sole voter merges the decisions of all other members, or of those that answer within 4 s of the first.
- **Remains:** A decision that only unreachable members know is still missed. That takes a lost disk and a second fault.
- **Wrong guess:** The race did not show in the simulator, on local or satellite links, so the test checks the
  activation itself.
- **Tests:** `SoleVoterStartTest` fails without the fix. `SoleVoterTest` checks that such a cluster still starts.
- **Cost:** A sole voter starts 4 s later while a member is absent, and not before it reaches one.

## R15: fixed in 0.5.0

A sole voter whose disk is empty or known to be old now waits for every member, or for `admin restore`, which its alarm names. `SoleVoterStartTest`
gives the decision to the last member only, and `SoleVoterTest.soleVoterWithEmptyDiskWaitsForEveryMemberOrARestore` runs both remedies. The cost is
that such a voter needs the command if a member is destroyed too.

# A restoration could repeat without end, and reverse a later name

- **Found by:** an independent check of recorded requests, and a property test of random histories.
- **Symptom:** After a restart of all posts, a post kept showing an older version while the owner saved a new one every
  5 s. A name that was never saved replaced a later saved one.
- **Cause:** `GenerationMerge` counted `earlierExpiryMillis`, which the owner derives for each version, as a difference,
  and did not recognize an ancestor. `RestorationTracker` ignored the owner's answer if the replica held the track.
  `ChangedValueMerge` ignored the time of a name that restated the label.
- **Fix:** A state with no later request of any kind changes nothing, and the derived expiry is no difference. An
  answered restoration ends once the replica has passed the answer in the same generation. A name dates its label.
- **Tests:** `RestorationPropertiesTest`, `GenerationTest.answeredRestorationStopsHidingTheOwnersState` and
  `RestorationRulesTest.lostNameKeepsLaterNameThatRestatesTheLabel`.
- **Gap:** The simulator's reports of a track all have one validity, and all of its alerts have a fix, which is probably
  why it missed this. Its workload is unchanged.
- **Cost:** No format changes.

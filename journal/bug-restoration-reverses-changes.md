# A restoration reversed saved identities, names and drops

- **Found by:** an independent test of the core, during the work on 0.3.0.
- **Symptom:** A deposed owner returned after a restart of the others. Its unsaved position turned a saved `hostile`
  back into `friend`. After `force-recover`, a returning pair undid drops with earlier observations, and lost its own
  drop and name.
- **Cause:** `GenerationMerge` took every sensors' value, and whether the track is dropped, from the state with the
  later observation. Nothing told a value that a history had changed from one that it had inherited.
- **Fix:** A track stores when each value last changed (`ChangeTimes`), and the later change wins. A drop wins over an
  earlier observation of the other history. Later saved reports can have confirmed a value without changing it, so
  against them only a name or an alert is restored.
- **Tests:** `RestorationRulesTest` and `ReturningPostTest.unsavedPositionOfDeposedOwnerKeepsSavedIdentity`.
- **Cost:** A change of identity carries its times on the links; not measured. An ordinary report carries nothing more.

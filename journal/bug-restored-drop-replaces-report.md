# A returning owner's unsaved drop deleted a track with a later saved report

- **Found by:** an independent check of recorded requests.
- **Symptom:** A cut-off owner answered a drop with `unknown`. The next owner saved a later coarse report without its
  position. After a restart of all posts the former owner returned, and the track was dropped.
- **Cause:** A post submits its log again after any new generation. The merge ordered a removal against positions and
  amendments, but not against reports that changed only the description.
- **Fix:** A drop or a stale mark loses against a later report or manual entry that its history lacks, whichever of the
  two states is submitted.
- **Test:** `RestoredRemovalTest`.
- **Cost:** None.

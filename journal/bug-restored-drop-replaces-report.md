# A returning owner's unsaved drop deleted a track with a later saved report

- **Found by:** an independent check of recorded requests.
- **Symptom:** A cut-off owner answered a drop with `unknown`. The next owner saved a later coarse report without its
  position. After a restart of all posts the former owner returned, and the track was dropped.
- **Cause:** A post submitted its log again after any new generation. The merge ordered a removal against positions and
  amendments, but not against reports that changed only the description.
- **Fix:** A drop or a stale mark loses against a later report or manual entry that its history lacks, whichever of the
  two states is submitted.
- **Second fix:** The simulator then revived a dropped track from such a log, after its tombstone was collected. A grant
  now counts its latest recoveries from disks, which lose nothing, and a log is submitted only across a forced one.
- **Tests:** `RestoredRemovalTest` and `DiscardedUpdateTest`.
- **Cost:** Two bytes in each grant after a cold start.

# A cut-off post that started with its clock behind showed stale tracks as fresh

- **Found by:** an independent check of recorded requests.
- **Symptom:** With its clock an hour behind, the post served its stored tracks with `age_ms` 0 and `stale: false`, raised
  no alarm, and discarded its sensors' local contacts as future ones.
- **Cause:** Cluster time started from the wall clock, although the stored picture was later.
- **Fix:** The stored as-of time is a lower bound until the post hears other clocks or its own is set, so it raises
  `clock_skew`. The downtime is then unknown, so the API marks every stored track stale and keeps contacts that are
  current by either time, because the stored one can be from fast clocks.
- **Tests:** `StoredPictureLagTest.clockThatPrecedesTheStoredPictureIsReportedUntilItIsSet` and `ReadStatusApiTest`.
- **Cost:** Ages are lower bounds meanwhile. A clock that is behind by less than the picture's lag leaves no evidence.

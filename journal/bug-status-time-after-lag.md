# A stream's status combined a new time with an older lag

- **Found by:** reading the code behind `lag_ms`.
- **Symptom:** `time` less `lag_ms`, by which a client decides that a stream is complete, could be up to 200 ms too late.
- **Cause:** `time` was the present, and `lag_ms` came from the protocol thread's last snapshot.
- **Fix:** Both lags of the message include the snapshot's age.
- **Test:** `StreamApiTest.statusStatesTheLagAtItsOwnTime`.

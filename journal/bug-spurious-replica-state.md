# K26: the digest did not repair a surplus track or a false tombstone

- **Found by:** the design notes stated it as a limit. An independent test of dissemination showed the false tombstone.
- **Symptom:** `digest_mismatch` repeated, and the wrong state stayed until it was twice the expiry time old.
- **Cause:** A version cannot go back, and only the owner may assign the next one.
- **Fix:** The post sends the state to the owner as spurious. The owner saves the true state, or a tombstone, at a
  higher version, which reaches the post as any update does. A true or older state changes nothing.
- **Tests:** `StreamTest.correctionAsksTheOwnerToReplaceFalseTombstoneAndExtraTrack`, `LogReplicationTest` and
  `RestorationRulesTest`. It was not run on real processes, where no known fault causes it any more.
- **Cost:** One byte in a restoration request.

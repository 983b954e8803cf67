# K12: after `force-recover`, another post can show an earlier position

- **Found by:** the documents stated it as a limit, and an independent check of recorded requests reproduced it.
- **Symptom:** A pair was cut off, saved a position, showed it, and was destroyed. After `force-recover`, a third post
  showed the previous position at a higher version.
- **Cause:** Only the two destroyed posts and their client ever held the later position.
- **No fix:** The third post's inputs are the same as if the pair had saved nothing, and it never shows less than it has
  shown itself (`GenerationTest`). It could only hide every recovered track until its next report, which would lose the
  stationary ones. The Java client and the console keep the later position; another client must compare `observed_at`.
- **Checked again:** Only a third copy before each save would avoid it, and a cut-off pair would then save nothing.
  Keeping the old version instead would make that version go back too. A related fault could be fixed:
  [after a restore](bug-undetected-restores.md), the recovery reused versions.
- **Tests:** `FencedResultsTest.forcedRecoveryKeepsThePositionThatTheLostPairShowed` is expected to fail.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. The earlier position cannot be avoided, so every recovered track is marked `unconfirmed` until its next position. `FencedResultsTest.forcedRecoveryMarksATrackAsUnconfirmedUntilItsNextReport` runs it.

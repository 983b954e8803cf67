# Rounding moved a track backwards (K11)

**Found by** the review of known bugs, and reproduced by an independent test.

**How it showed.** Reports at 0, 600 and 650 m were shown at 0, 890 and 645 m.

**Cause.** Rounding to the nearest step could put a track ahead of its report, and a more accurate report then corrected
it.

**Fix.** The change of latitude, longitude and altitude is truncated, so the shown value lies between the previous and
the reported one. The step is half as large, which keeps the error within half a standard deviation.

**Options.** A limit on the step would have cost the field load nothing, but only makes the jump smaller. Holding the
position until the reports reach it would break the error bound of the accurate report.

**Test.** `AccuracyRoundingTest.changeOfStepNeverMovesATrackBackwards`, which used to permit this jump. `CodeLengthTest`
allows each coordinate the one bit that half a step adds.

**Cost.** `benchmark-codec --precision standard --case field --scale 0.1` gives 11.27 bits per update for the steady
relay stream instead of 10.22, and 23.20 for the shard logs instead of 22.08. Radios have that much less headroom under
the field load; with all fixes of 0.3.0 their p99 is 3.5 to 5.6 s instead of 2.0 to 3.0 s.
Loads without a stated accuracy are unchanged.

# One drifting clock of two moved cluster time without a bound

- **Found by:** an independent check of recorded requests.
- **Symptom:** With two posts left, one clock fell behind in steps of 400 ms. At 7.2 s every correct report was refused,
  and `clock_skew` named the post with the correct clock.
- **Cause:** Of two clocks that disagree, the one near the present cluster time counted as right, and then moved it.
- **Fix:** The verified time runs on the monotonic clock and follows neither. If the two posts' times come to differ by
  half a second, both take the later one, by which no correct report is in the future.
- **Test:** `WrongClocksTest.oneDriftingClockOfTwoIsHarmless`.
- **Cost:** While their clocks disagree, the two posts' cluster times can differ by half a second.

# K83: the checks of the stated lag accepted an error of 5 s

- **Found by:** a review of the checkers against the promises.
- **Symptom:** Neither check could detect [a lag that was 0.9 s too low](bug-standby-lag-too-low.md).
- **Cause:** Both allowed for failure timeouts, although a lag is the age of an as-of time and needs no detection.
- **Fix:** The simulator's `LagIsReported` now allows 250 ms, for the error of cluster time. Seed 40 has a clock error of
  149 ms. It also checks posts that are cut off, and fenced posts from the time at which none of them hears a quorum.
  Before that time, a fenced post cannot tell its situation from the loss of a minority. The lab's `UNREPORTED_LAG` allows
  500 ms, plus the time that the status took to the console, up to 2 s.
- **Test:** `HistoryCheckerTest.detectsLagThatIsStatedOneSecondTooLow`.

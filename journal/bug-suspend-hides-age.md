# N17: old tracks looked fresh after a system suspend

- **Found by:** an independent code review.
- **Symptom:** A cut-off post that was suspended for 40 s gave a 46 s old track an age of 6 s, and discarded its own
  contacts as dated in the future.
- **Cause:** `System.nanoTime` stops during a suspend, and without peers cluster time runs on it.
- **Fix:** `SystemClock` compares it with `/proc/uptime` every 50 ms, and adds the suspended time.
- **Remains:** The correction can come up to 50 ms after the resume. A virtual machine whose uptime stops too is
  corrected only by its peers. The simulator checks that
  case. No real suspend was tested.
- **Tests:** `SystemClockTest`.
- **Cost:** A post needs `/proc/uptime`.

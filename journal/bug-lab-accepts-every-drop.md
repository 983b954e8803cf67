# The lab's checker accepted every drop

Found by a code review.

**Cause.** The checks skipped dropped tracks, so a wrong tombstone or an early expiry was no violation. Any dropped track also counted as a possible alias of every other.

**Fix.** `UNEXPLAINED_DROP` requires that the last known observation has expired, or that the track can be an alias. Without `auto_merge`, only a smaller id of the same object can be its primary.

**Remaining.** With `auto_merge`, any drop can be a merge, because the recorded stream does not name the primary. The lab's loads still send only reports.

**Test.** `HistoryCheckerTest.findsDropBeforeTheExpiry`. The fixture's expiry is now 500 ms, so that the drops of its other tests are expiries.

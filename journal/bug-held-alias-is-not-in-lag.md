# R85: `lag_ms` omits an alias that is still shown

Found by the project's own records.

**How it showed.** A merged alias stayed shown for up to 5 s beyond the stated lag.

**Cause.** A post holds the alias's tombstone until the primary lists it, after the replica has counted it.

**Fix.** The lag includes the time for which the oldest such tombstone has been held.

**Test.** `MergeIndexTest`.

**Cost.** While many merges run, `lag_ms` is higher by the time of one step.

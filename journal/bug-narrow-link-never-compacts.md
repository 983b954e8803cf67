# A fast post whose link could not carry the logs fell ever further behind

N61. Found by the independent test of dissemination.

**How it showed.** A post at 1,100 kbit/s kept replaying every version, and was 20 s behind after a minute.

**Cause.** `LogRates` assumed 20 bits for each update. Fine precision or changing labels take far more.

**Fix.** A post that is 10 s behind also compares the received bytes, divided by the as-of time that they cover, with its link. Above
80% it changes to compacted streams. It returns when the updates would fit at that measured size, or tries again after ten minutes.

**Test.** `LagLimitTest.fastLinkCannotCarryTheLogs`: 30 s after the start of the load, the lag was 11.0 s and is now 1.5 s.

**Cost and limits.** The post is still 10 s behind when it changes, and again at each new try. One run at exactly 1,000 kbit/s had
alternated between radio and satellite. That was not examined.

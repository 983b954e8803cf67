# A restarted radio shows its watched tracks late

K69. Found by the project's own fault tests. Open.

**How it shows.** After a restart, a radio's watched tracks are current 8 to 15 s after its relay's.

**Cause.** A starting post shows a shard only once it has all of its tracks, so the priority of watched tracks has no effect until
then.

**Attempts.** None. The post says `recovering` and answers 503 for that time, and it converges within the promised 60 s. A fix needs an
API that serves part of a shard.

**Test.** `LagLimitTest.watchedTrackIsCurrentAfterARestartOfARadio`, an expected failure: 9.8 s, against 0.4 s after an outage of
the same length.

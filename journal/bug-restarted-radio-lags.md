# A restarted radio shows its watched tracks late

K69. Found by the project's own fault tests. Open.

**How it shows.** After a restart, a radio's watched tracks are current 8 to 15 s after its relay's.

**Cause.** A starting post shows a shard only once it has all of its tracks, so the priority of watched tracks has no effect until
then.

**The least time.** In the test, the radio needs 324 kB to catch up with 30,000 tracks. That is 10.1 s of its link, and it takes 11.3 s.
Only a part of the picture can therefore be on time.

**Attempt.** `experiments/early-watched-tracks.patch` sends the filters at once, and passes each watched track on as it arrives. The
simulated test then passes, and the whole picture comes no later. It is not in the product, because no operator would gain: the API
answers 503 until the post has caught up, and has no form for a part of a shard. The patch also skips the standby's confirmation,
so a relay that is behind could move a track back across the restart. The post says `recovering` for that time, and it converges within
the promised 60 s.

**Test.** `LagLimitTest.watchedTrackIsCurrentAfterARestartOfARadio`, an expected failure: 9.8 s, against 0.4 s after an outage of
the same length.

After [the work on a radio's link](time-radio-link.md) the test has 10.5 s. No further fix was tried: the API would need a form for a part of a shard.

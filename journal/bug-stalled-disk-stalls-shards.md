# A stalled disk stalls its shards for up to 8 s

**Found by** an independent check of recorded histories.

**How it showed.** Between geostationary posts, one full disk stopped its shards for 7.0 and 7.8 s. A kill of that post
cost 4.2 s.

**Cause.** After 2 s the post announced a drain, so each role moved by a planned handoff, which takes four round trips.

**Fix.** A stalled disk is a failure, so the partner replaces the post. The stalled owner offers no handoff for 3 s,
because the successor's prepare phase would defeat the takeover. An owner prepares early when its standby has received a
batch but has not acknowledged it for 750 ms.

**Wrong step.** At first an owner also prepared when the queue of its own fallen link delayed the acknowledgement. That defeated its
standby's takeover, and `StallLimitTest.linkFallStallsNoShardOutsideItsHome` measured 6.6 s. A path with a queue is now exempt.

**Test.** `StallLimitTest.diskOfAMemberStalls`, which measured 6.6 s without the fix.

**Cost.** After a single sync of over 750 ms, a takeover in the next 10 s takes one more round trip.

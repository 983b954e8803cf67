# A slow, replaced standby understates the lag (perhaps FS3)

**Found by** `lab simulate --liveness --seed 100129`, which fails alike on 0.4.0. It was not shown on real processes.

**How it showed.** A first standby lacked processor time and was replaced. A post that followed it stated a lag of 3,380 ms, while it
had lacked a saved version for 3,934 ms.

**Cause.** A standby counts its shards as current until its owner's last confirmation was due, which was the query's time plus the smoothed
round trip. The standby's own receive queue lengthens that round trip, up to its cap of 1.3 s, although the owner has answered long before.

**Fix.** A confirmation counts only until the query's time plus the smallest round trip. Its validity still follows the smoothed one, and the
owner's later datagrams still extend it.

**Test.** `LivenessTest.replacedStandbyWithASlowProcessorUnderstatesNoLag`.

**Cost.** Behind a queue, `lag_ms` can be higher by that queue's delay. No byte changes. FS3 was one such violation in `chaos`, on a host
that withheld processor time. That run was not repeated, so this is only its likeliest cause.

# A longer delay halved the estimate of a radio's rate

Found by tracing `LagLimitTest.busyRadioLosesDatagrams`.

**How it showed.** When a radio's delay rose from 25 to 120 ms, its estimate fell from 256 to 109 kbit/s, and its picture was 4 s
behind after 10 s.

**Cause.** The delay looked like a queue. The estimator took the delivered rate for the link's rate, although the link was not full.
Its test for a longer route needed five low samples in a row, and a radio's samples hold only five datagrams each.

**Fix.** A constant delay without heavy loss lowers no rate while the link is below 85% of its configured rate. At any rate, a delay
that stays constant for 4 s becomes the new baseline. A link that is offered too much either keeps queueing or drops.

**Test.** `RateEstimatorTest.longerRouteLeavesTheEstimateOfALinkWithSpareCapacity`.

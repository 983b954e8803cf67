# An older report reverted the identity from a coarse report (N5)

**Found by** the independent test of the clients.

**How it showed.** A sensor with a coarse accuracy reported `neutral`, then `hostile`, and resent the first report. The
track was `neutral` again.

**Cause.** A coarse report applied its description but left the observation time, which was the only order of reports.

**Fix.** The track stores, for each source, the time of its latest report that changed the description without the
position. That source's earlier reports leave those values. One time for all sources was rejected: a prompt coarse radar
would then suppress every description of a slower AIS receiver.

**Test.** `RequestOrderTest.reportBeforeACoarseOneDoesNotRevertTheAffiliation`.

**Cost.** See [the order of requests](request-order.md).

# An echo of the cluster's own output raised a cancelled alert

**Found by** the independent test of the new order of requests.

**How it showed.** A relay returned a TAK client's events to a CoT feed after 1 s. An emergency that had been cancelled
meanwhile was active again.

**Cause.** A moved alert is sent with its position's time, so its echo was a later alert of another source. Only deletes
carried the cluster's flow tag.

**Fix.** Alerts carry the tag too, and a feed counts their echoes as `repeated`. A relay that removes the tag needed
[a further fix](bug-echo-without-flow-tag.md).

**Test.** `CotEncoderTest.echoOfTheClustersOwnAlertIsNotANewAlert`.

**Cost.** None.

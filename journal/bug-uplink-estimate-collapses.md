# The estimate of a fallen uplink collapsed

K36. Found by the project's own fault tests.

**How it showed.** After an uplink fell from 10,000 to 500 kbit/s under load, its estimate was 54 to 96 kbit/s for the next 20 s.

**Cause.** The first estimate, 432 kbit/s, was right. It made the post a radio, which replaces its sessions. The new sessions had
reported no delivered rate yet, while the average loss still showed an overflow, so the next sample was zero.

**Fix.** The estimate is kept for 3 s after the uplink has become slow. A further fall within that time is noticed later.

**Test.** `OverloadTest.postWhoseUplinkFallsToARadiosRateKeepsUsingIt`. The post saved 3,881 reports in 20 s, and now about 38,000.

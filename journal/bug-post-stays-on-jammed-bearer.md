# A post stayed on its jammed bearer once its peers were on radios

CO3. Found by the independent test of the core of 0.4.0. Fixed.

**How it showed.** Of two jammed posts with radios, one kept its dead satellite, and both refused every report.

**Cause.** A peer on a slow bearer is probed every 2 s. Each gap above 1 s counted as an outage of all bearers, which reset the evidence.

**Fix.** A bearer on which nothing arrives has also failed once the arrivals on the others span 2.95 s, in which one gap counts for at most 1 s. A post whose bearer has been quiet for 1 s probes the others at the idle rate.

**Test.** `BearerTest.postLeavesItsJammedBearerWhenItHearsOnlyOneBusyRadio`.

**Cost.** Until such posts have moved, their probes can take 6% of a peer's radio.

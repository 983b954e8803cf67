# A link of 1,024 kbit/s stayed a radio after it had recovered

CO8. Found by the independent test of the core of 0.4.0. Fixed.

**Cause.** The test of a fallen link demanded 1,200 kbit/s, which such a link never has.

**Fix.** A path also passes at 90% of its configured rate. The train states that rate in its padding, which 0.4.0 ignores, so the test needs an upgraded peer.

**Test.** `GroupRepairTest.postWithTheSlowestFastLinkIsFastAgainAfterAFall`.

**Cost.** A link that stays between 90% and 100% of such a rate can change its class repeatedly.

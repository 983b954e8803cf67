# Federation stopped when both gateways had relocated to radios

**Found by** a simulation of a lead of the first fixes of 0.5.0.

**How it showed.** Both clusters raised `federate_lost` for good, even without load, and no emergency crossed.

**Cause.** A gateway whose link was slower than the roster's rate always left the role to the other one. Its link to the federate also kept a quarter of the roster's rate.

**Fix.** Such a gateway serves if no other is reachable on a fast link. Its links are created again whenever its rate has halved or doubled.

**Test.** `FederatedGatewayTest.gatewaysOnRadiosKeepExchangingAlertsAndSavingLocalReports`. In the simulator, with both on 256 kbit/s, the lag was about 0.7 s at 500 updates a second each way, and about 3.2 s at 2,000.

**Cost.** A change of a gateway's rate restarts its streams.

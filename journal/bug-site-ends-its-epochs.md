# A cut-off site ended epochs that only a quorum could replace

CO4 and CO7. Found by the independent test of the core of 0.4.0. The last two rows were found by the new `SiteSimulation`. Fixed.

**How it showed.** A cut-off site refused its own tracks' reports after a failover to a radio, and while it could receive but not send.

| Cause | Fix |
| --- | --- |
| A move to a slow bearer, or a fall of the rate, ended every session, and a reset seals the epoch. | Partners in one site keep their sessions, unless the site is a quorum. |
| Hearing an outside post counted as proof that the site was connected, and only for an impairment. | Before members continue inside one site, an outside post must acknowledge a datagram that was sent after the fault began. After 6 s the beacons decide. |
| A site that only received still counted a quorum. | A post with a site counts no outside neighbour that says that it does not hear it. |
| A site that only sent got a vote decided that removed a shard's last member outside. | The acknowledgement above is needed for that too. |
| Its posts still heard each other and announced no impairment, so outside groups waited over 5 s for them. | A partner of another site has failed once it misses what a quorum has acknowledged. |

**What failed.** I first kept a session only if no outside post had been heard in the last 250 ms. A jam at the moment of a one-way cut defeats that, because the last answers are still arriving (seeds 26, 86 and 96).

**Not built.** Resending a stream after a reset would also survive a restart of the session for another reason. It changes the messages between members.

**Tests.** `SiteTest.cutOffSiteKeepsSavingOverItsBackupRadios` and `siteThatOnlyReceivesKeepsSavingAndStatesThatItIsCutOff`, and the site seeds of `LivenessTest`.

**Cost.** A takeover inside a site waits for one round trip to the outside, most of which overlaps the timeout. A member that hears no outside post waits 6 s. A kept session delivers its backlog over the radio; that was not measured under load.

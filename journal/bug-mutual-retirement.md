# Posts that forced a roster by mistake can run as a second cluster (open)

**Found by** an independent test of the operator's tools.

**How it showed.** Two of five posts forced a roster by mistake. They were stopped, the roster was undone, and the real
cluster retired them. When their machines started again, both sides were connected without an alarm, and the two saved
reports that the others never showed.

**Cause.** Each side has retired the other, and a post neither contacts nor believes a post that it has retired.

**Options.** Sending notices to retired posts changes nothing unless they believe them. They must not: a correctly fenced
majority can retire the survivors in the same way, and a captured post can claim it, which would stop the real cluster.
Only a statement that the authority signs could tell the sides apart, and the undo has no such message. It was not built.

**Remedy.** The runbook now says to disable those posts, and any that were added on their side.

**Test.** `UdpTransportTest.oneOfTwoPostsThatRetiredEachOtherLearnsIt`, expected to fail.

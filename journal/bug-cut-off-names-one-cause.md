# The texts of `cut_off` named only the quorum

**Found by** a review of the code.

**How it showed.** A post that reached a quorum but got no updates was said to have "no contact with a quorum".

**Cause.** The state had gained a second cause, and only the runbook had followed.

**Fix.** The alarm, the console, the alert rule and the OpenAPI file name both causes.

**Test.** `AlarmMonitorTest.cutOffAlarmNamesBothCauses`, and `panels.test.ts` of the console.

**Cost.** None.

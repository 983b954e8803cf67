# An AIS log's clock stopped while its receiver had no fix

**Found by** an independent test of the clients and connectors.

**How it showed.** During 3 minutes of `RMC` sentences with the status `V`, `feed` dated all messages in one minute, and
tracks ended at old positions.

**Cause.** Such sentences were ignored, and a file's last clock stands still.

**Fix.** Their time counts if it continues the source's clock by at most 10 minutes, which excludes a receiver's default
date. After three without a usable time, the messages count as undated.

**Test.** `NmeaLogTimesTest.receiverWithoutAFixDatesMessagesWhileItsClockContinues`.

**Cost.** None.

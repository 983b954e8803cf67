# A takeover forgot a cancellation that had overtaken its alert

**Found by** the independent check of recorded requests.

**How it showed.** A cancellation was `superseded` by its device's later position. The owner was killed, and the delayed
alert was then raised.

**Cause.** A superseded withdrawal makes no version, and its time was only in the owner's memory.

**Fix.** `SupersededWithdrawals` stores it among the log's operations, so the standby has it before the answer is sent.

**Test.** `LastingRemovalsTest.cancellationThatOvertookItsAlertOutlastsATakeover`.

**Cost.** Two operations each. A shard that already has 8,192 keeps the time only in memory, so that sensors cannot
block operators.

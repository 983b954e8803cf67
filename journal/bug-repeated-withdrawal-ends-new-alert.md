# The repetition of an earlier withdrawal ended a new emergency

**Found by** an independent test of the core.

**How it showed.** After a source's two saved withdrawals, a clock that was 4 s slow raised an emergency. The repetition of
the first withdrawal ended it.

**Cause.** Only a withdrawal with the time of the latest counted as a repetition.

**Fix.** So does one that is no later than its source's stored removal, unless it follows that source's own alert.

**Test.** `RequestOrderTest.repetitionOfAnEarlierWithdrawalLeavesAnotherClocksNewAlert`.

**Cost.** None.

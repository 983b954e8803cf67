# A Java stream never left a stored picture

**Found by** the last independent test.

**How it showed.** After a brief pause of its healthy post, the client stayed at a recovering one, which refused its
reports.

**Cause.** The stream tried the other posts only when it connected.

**Fix.** It tries them again after six statuses.

**Test.** `ReadFailoverTest`.

**Cost.** While no other post answers, the stream loads the stored picture again each time.

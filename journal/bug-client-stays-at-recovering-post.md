# The Java client stayed at a recovering post

**Found by** the independent test of the fixes to reads.

**How it showed.** Beside a healthy post, it read a stored picture and its reports were refused.

**Cause.** It relied on the 503 that the fix of K32 removed.

**Fix.** Reads and streams skip each recovering post once, so they take a stored picture only if no other post answers.

**Test.** `ReadFailoverTest`.

**Cost.** If every post that answers is recovering, the picture is requested twice.

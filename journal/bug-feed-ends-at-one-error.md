# One error ended `feed`, and lost the rest of its input (NC7, NC14)

**Found by** an independent test of the clients.

**How it showed.** After a CoT delete that was dated in the year 1, 15 of 3,000 valid events were saved (NC7). After a 503
that came before the first result, 18 of 100 were (NC14).

**Cause.** A post refuses an invalid name, delete or cancellation with a 400, which `OrderedSubmitter` took for the end
of the run. A name whose id exceeds 128 bytes with `--id-prefix` took the same path. It also retried an error only after a
result, although a 503 proves as well that the URL and the token are right.

**Fix.** A permanent error of one such request is one refusal, unless it concerns the token (401 or 403). Any transient
answer starts the retries. If one post answers 503 and another is down, the client throws the answer.

**Test.** `FeedRunTest.invalidOperationIsOneRefusal` and `overloadBeforeTheFirstResultIsRetried`, and
`ReadFailoverTest.answerOfOnePostIsThrownInsteadOfAnotherPostsRefusedConnection`.

**Cost.** None.

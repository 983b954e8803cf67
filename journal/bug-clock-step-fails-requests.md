# A step of cluster time failed the requests that were being parsed

**Found by** a review of the fix for [the deadline](bug-deadline-after-parsing.md).

**How it showed.** A forward step of over 4.5 s gave 503, "the post could not parse the body".

**Cause.** `RequestTimer` measured a duration in cluster time.

**Fix.** It uses the post's monotonic clock.

**Test.** `BlockedRequestApiTest.stepOfClusterTimeDoesNotEndParsing`.

**Cost.** None.

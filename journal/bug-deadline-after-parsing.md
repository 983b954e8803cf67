# N28: the 5 s began after parsing, and map reads blocked other requests

**Found by.** A code review, and an independent test of the clients.

**Symptom.** 200,000 CSV reports were answered after 6 to 11 s. Two blocked reads of the base map stopped large
requests, `/metrics` and the console's files.

**Cause.** `SubmissionQueue` started its timeouts when it got the parsed reports. File reads, parsing and metrics shared
two threads.

**Fix.** `RequestTimer` starts at the end of the body, and its time counts in the queue and the ingress. After 3.5 s of
parsing every report is `overloaded`; after 4.5 s parsing ends with 503, since the number of the remaining reports is
unknown. The base map has its own threads.

**Test.** `SubmissionQueueTest.timeBeforeSubmissionCountsTowardItsDeadline` and `BlockedRequestApiTest`.

**Cost.** A slow post now refuses a very large request that it used to save late.

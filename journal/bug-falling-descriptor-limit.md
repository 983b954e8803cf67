# Clients took the descriptors of storage after the limit fell

**Found by.** A load test, in one run.

**Symptom.** After a running post's limit on file descriptors fell to 1,024, 1,200 consoles caused 15 changes of epoch
and 1,056 failed reports.

**Cause.** The connection limits were fitted to the descriptor limit only at the start, so storage could not open its
next log file.

**Fix.** `ConnectionQuota` reads the present limit at each accept, and every 200 ms closes the newest connections above
it. HTTP connections, those that wait for their 503, and feed connections all use it.

**Test.** `ConnectionQuotaTest`.

**Cost.** One `getrlimit` call per connection.

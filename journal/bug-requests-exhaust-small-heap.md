# Requests within the limits exhausted a small heap

**Found by** a review of the limits.

**How it showed.** A post with `-Xmx256m` and 60,000 tracks exited with status 3 when six clients sent 29 MB each.

**Cause.** Requests could use 256 MiB, whatever the size of the heap.

**Fix.** They get at most a quarter of the heap. One that can never fit gets 413, because 503 asks for a retry.

**Test.** `MemoryBudgetTest`.

**Cost.** A post with less than 1 GiB of heap accepts only smaller requests.

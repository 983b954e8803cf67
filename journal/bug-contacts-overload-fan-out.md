# Many contacts lost emergencies, stalled streams or exhausted the heap (LM3, RV4, RV6)

**Found by** an independent test of the limits, and a review of the code.

**How it showed.** With 300 consoles, half of the new emergencies were never shown. A flood of alerts stalled streams for 17 s, and changing ids ended the post.

**Cause.** Each console handled every changed contact, and the full input queue discarded whatever came next. Each eviction scanned
a source's contacts. The local admission forgot nothing for 10 minutes, and no table was bounded in bytes.

**Fix.** Consoles select changes by the columns that saved steps use, and need two bits per contact. Alerts overtake a backlog and take its
memory. `EvictionOrder` bounds the contacts and the retries in bytes without a scan, and `LocalAdmission` has a capacity.

**Test.** `ContactSheddingTest.fullQueueAndFullTable...`, `EvictionOrderTest` and `LocalAdmissionTest`. Only the original script covers 300 consoles.

**Cost.** A flood of alerts can evict other sources' ordinary contacts.

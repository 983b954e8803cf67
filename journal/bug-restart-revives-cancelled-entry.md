# After a restart, the repetition of a cancelled outbox entry was saved (CN9)

**Found by** an independent test of the clients and connectors.

**How it showed.** An entry was stored, cancelled, and repeated with its key after the post's restart. The cancelled hostile was then saved.

**Cause.** The finished entries were only in memory. An owner recognizes the repetition of a saved one, but has never seen a cancelled one.

**Fix.** The cancelled entries among the last 10,000 finished ones are in `outbox.cancelled`, which is written before the outbox. It is a second file, so that 0.4.0 finds only the lines that it knows.

**Test.** `OutboxApiTest.cancelledEntryStaysCancelledAcrossRestarts`.

**Cost.** A cancellation takes a second synced write.

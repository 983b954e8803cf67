# After a restart, the repetition of a cancelled outbox entry was saved (CN9)

**Found by** an independent test of the clients and connectors.

**How it showed.** An entry was stored, cancelled, and repeated with its key after the post's restart. The cancelled hostile was then saved.

**Cause.** The finished entries were only in memory. An owner recognizes the repetition of a saved one, but has never seen a cancelled one.

**Fix.** The cancelled entries among the last 10,000 finished ones are in `outbox.cancelled`, which is written before the outbox. It is a second file, so that 0.4.0 finds only the lines that it knows.

An independent test of the operator's tools noted that an old data directory also brings a cancelled entry back. The list therefore has a copy beside `post.toml`, `NAME.cancelled`, and outranks
the outbox. That does not help if that directory is read-only, or is restored too.

**Tests.** `OutboxApiTest.cancelledEntryStaysCancelledAcrossRestarts` and `cancelledEntryStaysCancelledAfterARestoreOfTheDataDirectory`.

**Cost.** A cancellation takes two more synced writes. One that has failed on a full disk can take effect at the next start.

# A post with a full disk forgot a revocation at its restart

**Found by** an independent test of the operator's tools.

**How it showed.** A post refused a revoked token while its disk was full. After a restart without links, it served its
stored picture to that token.

**Cause.** The log could not store the decision, and both copies of `NAME.roster` are written through a new temporary
file, which needs a free block.

**Fix.** A third copy, `NAME.roster.preallocated` in the data directory, is padded with zeros from the first start and
overwritten in place. The other two stay atomic, because a crash can tear this one.

**Test.** `PostProcessIT.revocationOutlastsADiskThatCanCreateNoFile`.

**Cost.** 32 KiB or a little more. A full copy-on-write file system can refuse that write too.

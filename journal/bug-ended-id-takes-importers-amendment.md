# The end of one merged id removed the importer's amendment from the object that continued

**Found by** an independent test of the outbox and federation (T3).

**How it showed.** Bravo exported nothing, and had marked an import as hostile that alpha had merged. The mark was gone after the reuse of the alias,
after the reuse of the primary, and after an outage in which alpha separated the alias and dropped the primary. The new tests found two more cases:
the alias's expiry lost the mark too, and a reused alias took the former primary's mark along.

**Cause.** An import inherits local amendments through the [links of its statement](bug-exporter-merge-loses-importer-decisions.md). A link ended with
its merge whatever the reason, named no dropped primary, and outlasted the reuse of the import's own id. The importer also applied the primary's reuse
before the alias had read its amendments.

**Fix.** `EndedMerges` adds a link without an id if the track's last merge has ended because the other id was reused or has expired. The import then
keeps what it has inherited. It names a dropped primary that passes the filter and the markings, and omits the merges of a former object. The importer
remembers the amendments that an id's last reuse has ended.

**What was rejected.** Keeping the value unless an operator has separated the ids would leave it on the wrong object when a contradiction ends an
automatic merge. The merge's own record does not tell that from an expiry, so the exporter reads the other id's state.

**Tests.** `FederatedReuseTest`.

**Costs and limits.** One more link in a statement. [A later fix](bug-unshared-id-takes-amendment.md) replaced the link without an id.

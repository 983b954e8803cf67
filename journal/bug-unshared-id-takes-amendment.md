# An import lost an amendment that the importer held under an id that was no longer shared

**Found by** the work on [the end of a merged id](bug-ended-id-takes-importers-amendment.md), in the simulator.

**How it showed.** Bravo exported nothing, and marked a merged import as hostile. During an outage, alpha separated the alias, and the primary got an
unlisted marking. Afterwards the former alias lacked the mark. New tests showed four more cases:

- The importing gateway restarted between a primary's reuse and its former alias's statement.
- A merge and the alias's reuse were both within one outage.
- After an alias had ended, the track was separated from a third id, and lost the ended alias's amendment.
- A separated alias left its amendment on the primary for as long as that had another alias.

**Cause.** The importer stored nothing about its origin's merges. It could follow only a link that named the other id, which the exporter must not do for an id
that is no longer shared, and it did not know through which merge a value had come.

**Fix.** An import [stores each merge of its origin](imported-merges.md), with the amendments that it has inherited through that merge. An alias finds its unnamed
primary by the merge's key. The amendments that a reuse has ended are stored too.

**What failed.** Naming a dropped primary covered only a drop. Naming a reused alias passed on the amendment of a still earlier object, if the id was reused both before and
after the merge within one outage. The exporter's owner therefore stores when the ended object began (`Drop.formerStartMillis`).

Seed 20 of `FederationModelTest` then showed a lost emergency. A feed's reuse had passed it to the primary, and the reused id was dropped with its copy marked as ended, which the importer took for
its own decision. Across a reuse, only local removals now end an alert.

**Tests.** `FederatedReuseTest`, from `separatedAliasKeepsTheAmendmentOfAPrimaryThatIsNoLongerShared` on.

**Costs.** See the design. Under cluster version 7 only the importing gateway's memory has the record.

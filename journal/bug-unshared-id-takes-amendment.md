# An import loses an amendment that the importer holds under an id that is no longer shared (open)

**Found by** the work on [the end of a merged id](bug-ended-id-takes-importers-amendment.md), in the simulator.

**How it shows.** Bravo exports nothing, and marks a merged import as hostile. During an outage, alpha separates the alias, and the primary gets an
unlisted marking. Afterwards the former alias lacks the mark. The same follows from the code if the primary leaves the filter or expires.

**Cause.** The importer holds the amendment under the primary's id, which the exporter must not name: the importer may never have been given it.

**What was tried.** Naming a dropped primary that passes the filter covers only a drop. A full fix needs the importer to store each import's aliases, or
a copy of the amendment under each alias, in its own facts. That would also cover three cases that follow from the code and have no test:

- The gateway fails between a primary's reuse and its former alias's statement.
- A merge and the alias's reuse are both within one outage.
- After an alias has ended, the track is separated from a third id.

**Test.** `FederatedReuseTest.separatedAliasKeepsTheAmendmentOfAPrimaryThatIsNoLongerShared`, which is expected to fail.

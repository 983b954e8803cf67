# An alias's symbol stepped back just before its drop

**Found by** an independent check of recorded requests, as a lead.

**How it showed.** At a returning post, the contact of an id that had become an alias ended 0.2 s before the id's drop, so its symbol went back to the saved position.

**Cause.** The contact moved to the primary as soon as that listed the alias. The alias's drop comes from another shard, and can be later.

**Fix.** An id keeps its contact while the picture shows it as a live track, and its primary's contact leaves those facts alone. The first fix lacked the second part, so a primary with a later
position still removed them; in the test, the contact then outlasted the alias. A second check of recorded requests had a step of 14.3 s in such a history.

**Tests.** `AliasContactApiTest.contactStaysWithAnAliasUntilThePictureHasItsDrop` and `primaryWithALaterPositionDoesNotEndTheContactOfAnAliasThatIsStillShown`. Neither record was repeated on real posts.

**Cost.** One more lookup per change of a contact and alias.

# An alias's symbol stepped back just before its drop

**Found by** an independent check of recorded requests, as a lead.

**How it showed.** At a returning post, the contact of an id that had become an alias ended 0.2 s before the id's drop, so its symbol went back to the saved position.

**Cause.** The contact moved to the primary as soon as that listed the alias. The alias's drop comes from another shard, and can be later.

**Fix.** An id keeps its contact while the picture shows it as a live track.

**Test.** `AliasContactApiTest.contactStaysWithAnAliasUntilThePictureHasItsDrop`.

**Cost.** One more lookup per change of a contact.

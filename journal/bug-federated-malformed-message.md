# A post of a federated cluster counted a malformed message (open)

**Found by** a run of new simulator seeds.

**How it shows.** With `lab simulate --federation --seed 570028`, a post counted `picture_malformed_messages` after 98 s.

**Cause.** It is not traced, and no fix was tried.

**Test.** `FederationTest.noPostCountsAMalformedMessage` is expected to fail. It depends on its seed, so a pass after a change of timing proves no fix.

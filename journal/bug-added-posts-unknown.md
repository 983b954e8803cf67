# Open: a post that missed an add-post ignores the added post

**Found by.** An independent test of the operator's tools.

**Symptom.** A post was cut off while two posts were added. Afterwards it reached only those two, and although the three
were a majority, they had no quorum.

**Cause.** A post accepts a handshake only from a key in its own roster, and a roster has no signature with which a new
member could prove it.

**State.** Not attempted: it needs signed rosters or certified transport keys. Accepting an unknown key would let anyone
join. The post recovers as soon as it reaches any member that it knows, or when it restarts with the `cluster.toml` of
an updated bundle.

**Test.** `OutdatedRosterTest.returningPostLearnsRosterFromAddedPosts`, expected to fail.

# A radio keeps the contact of a track that was dropped elsewhere (the rest of N44, open)

**Found by** a unit test of the fix of N44.

**How it showed.** A track was saved and dropped while a radio was cut off, and the radio never learned of the drop. By
the code, its local contact with that id stays until it expires or is dropped there. This was not run on real posts.

**Cause.** A relay omits the tombstone of a track that it never sent to the radio.

**Fix.** None. Sending every tombstone would lengthen a radio's catch-up, and was not attempted.

**Test.** `UnknownTrackDropTest`, as an expected failure.

**Cost.** None.

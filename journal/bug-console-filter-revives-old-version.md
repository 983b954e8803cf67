# A filtered console showed older versions after a move to a cut-off post

**Found by** an independent test of the clients.

**How it showed.** A track left the filter because it was amended to `friend`. After a change of the filter and a move,
it was `hostile` again, and a cancelled emergency returned.

**Cause.** The fix of N54 let any track return after a change of the filter, also one that a later version had removed.

**Fix.** A leave that a later version caused ends only with that version.

**Test.** `console/test/unit/picture.test.ts`.

**Cost.** Such a track is absent at a cut-off post that has only its older version.

**A variant** was found by an independent test of this fix. A track that a current stream had omitted returned in the
same way. An omission now counts as the filter's effect only if the track was last carried under another filter.

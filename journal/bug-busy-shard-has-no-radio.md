# A busy shard had no radio although the radios were the quorum

FS1. Found by the scenario `radio-brigade` on 0.4.0. Fixed.

**How it showed.** The busiest radio flapped, and its home shards moved to three fast posts. When those were cut off, the radios saved nothing for these shards.

**Cause.** With 19 radios, a shard of over 100 reports a second is too busy for a radio as its first standby, which must be able to publish it. The second standby was a radio only if exactly one other member was.
A placement test gives that group; the run itself was not repeated.

**Fix.** The second standby is a radio unless both other members are. It needs only 0.05 kbit for each update, and must have room for that.

**Test.** `SecondStandbyTest.shardThatIsTooBusyForARadioAsItsFirstStandbyKeepsOneIfRadiosAreAQuorum`.

**Cost.** Such a shard's commits wait for a radio. After the loss of the fast posts, that radio copies its log before its vote. A shard of over 2,800 reports a second still gets no radio, which could not carry it.

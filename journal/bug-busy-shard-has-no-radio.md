# A busy shard had no radio although the radios were the quorum

FS1. Found by the scenario `radio-brigade` on 0.4.0. Open.

**How it showed.** The busiest radio flapped, and its home shards moved to three fast posts. When those were cut off, the radios saved nothing for these shards.

**Probable cause.** With 19 radios, a shard of over 100 reports a second is too busy for a radio as its first standby, which must be able to publish it. The second standby was a radio only if exactly one other member was.

**Proposed fix.** `experiments/radio-as-second-standby.patch` passes the placement tests, but the simulated brigades of radios have not finished with it. The second standby is a radio unless both other members are, and if its link has room.

**Test.** `SecondStandbyTest.shardThatIsTooBusyForARadioAsItsFirstStandbyKeepsOneIfRadiosAreAQuorum` is an expected failure.

**Its cost.** Such a shard's commits would wait for a radio.

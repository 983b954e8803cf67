# A radio took back home shards whose reports its link could not carry

N65. Found by the independent test of outages.

**How it showed.** A post relocated to 256 kbit/s while its tracks got 2,600 reports a second at another post. After the return of its
home shards, 4 to 14% of those were refused as `overloaded`.

**Cause.** `PlacementPolicy.goesHome` tested only the health of the home post.

**Fix.** Home shards that are elsewhere return to a radio only while their reports fit 55% of its link, which is 1,400 a second at
256 kbit/s. The plan does not know where reports arrive. In the simulator a radio forwards at most 1,150 a second, so shards that the
radio's own sensors keep busy stay below the limit and still return.

**Test.** `PlannedMoveTest` has both cases. Without the fix, 9,300 of 30,000 reports failed; with it, none does.

**Cost.** Shards that stay elsewhere take a longer way for the radio's own reports. An announced rate falls only after ten minutes, so
they return that long after the load has ended. A radio keeps a shard that it already owns at any rate.

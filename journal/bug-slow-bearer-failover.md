# A failover to a radio takes longer than 3 s

Found by the scenario `bearer-loss`. Open. The design is in [bearers.md](bearers.md).

**How it shows.** In the simulator at a fifth of the field load, with pairs, the eight jammed posts saved again and were current after 1.7 to 5.6 s,
three of them within 3 s. Seven real posts on a busy machine took about 5.5 s in two runs, and in the second 4% of the
jammed post's reports of the first 8 s ended `unknown`. No saved update was lost. When every satellite link fails, the picture stops for about 12 s.
After those links returned, eight shards of the scenario stalled for 5 to 18 s, and one had saved nothing since the jam.

**Cause.** The traffic moves after 0.5 s, but the rest is serial, over round trips of 0.7 s.

- A shard in which the post had a role needs a takeover (1.5 to 2.9 s) before the post subscribes to it. The two slowest posts were those
  with short delays, which have the most roles.
- The new sessions with 23 peers take most of the radio's uplink for 2 s, and the subscription has the lowest priority.
- When all satellites fail, the post first chooses a relay that has failed too. The stalls after their return were not analysed.

**Tried without gain.** A radio that waits 1.5 s after a session reset before it names a backup.

**Test.** `BearerTest.watchedTracksLagLessThanThreeSecondsWhenEverySatelliteFails` is an expected failure. The test of one jam among seven
posts is close to its bound of 3 s: 3,015 ms with pairs, and 2,800 ms with replica groups. With groups the failover itself peaks at 2.2 s, and the
higher peak follows a move of the loaded shard 4.6 s after the jam. `watchedTracksAreCurrentFourSecondsAfterAJam` passed with pairs, failed
for that reason with groups, and passes again since [the placement changed](near-posts.md). The scenario has not been run with groups.

**Question for the full-size run.** Simulated posts compute in no time. Do the summaries and the seeding of 60,000 tracks, in code that the
jammed post has never run, leave the failover within 3 s on real processes?

# Tracks with several sources made a takeover last minutes (LM1)

Found by an independent test of large loads. Fixed, except where a radio must take tens of thousands of such tracks.

**How it showed.** Three sensors reported 60,000 tracks on two satellite posts and a radio. After one kill, shards saved nothing for over
155 s. On satellite links alone, a double loss took 9 s.

**Cause.** Only members hold the facts of a source that changes nothing shown. A copy sent all of them as 110 bytes per track, in its last
message. That also happened in an ordinary takeover whose two standbys differed by one batch. A source's first report cost as much in the log.

**The least bytes.** A source that agrees with the shown values adds two times: when it first knew them, and when it last reported. With scans of
4 s and a time unit of 100 ms, each is at least 5.3 bits. Two further sources on 60,000 tracks are thus 80 to 160 KB, which is 0.1 s of a
satellite link, and 2.8 to 5.5 s of a radio. A takeover without any facts takes 2.6 s.

**Fix.** From cluster version 8, `HiddenFactsCoder` codes the facts against the states that both ends hold, without ids, in parts of 4 KB. The
receiver checks the digest of the states before the first part. `AgreeingSource` logs a further source's first report in about 20 bytes.

| Hidden facts of 5,000 tracks | Before | After |
| --- | --- | --- |
| Three agreeing sensors with random phases | 550,513 bytes | 6,948 bytes |
| Random requests of every kind | 954,435 bytes | 432,016 bytes |

The reproduction's stalls were 5.3 s with the radio, 3.8 s for a pair and 4.8 s for the double loss, in one run each on an overloaded machine. In the simulator, with
random phases at the precision `fine`, a radio takes 5,000 such tracks in 2.5 s, 20,000 in 3.7 s, and 60,000 in 7.2 s.

**Rejected.** `FactsCoder` predicts from a track's previous version, in milliseconds, and would need about 12 bytes per track (an estimate).

**Still open.** No coding meets 5 s if a radio is the only possible standby of a whole picture with several sources. Saving could start before the
facts arrive, with a member that is marked as partial. That member must never become the owner, start a copy, or count as the highest disk,
and an ordinary takeover must not use the mark, since it would turn a whole log into a partial one. It changes the rule that any running member
can continue, on which the grants and the Spin model rest, and was not built.

A trace of that test leaves little else to gain. Its copy has 144,042 bytes, or 19 bits per track, which is 5.0 s of the radio's payload.

| Phase | Ends at | Least time |
| --- | --- | --- |
| The owner is overdue | 0.57 s | 0.57 s |
| The radio reports its replica | 1.00 s | 0, if the first parts left beforehand |
| The facts arrive | 6.41 s | 5.2 s |
| The acknowledgement, the vote and the first entry | 7.29 s | 0.7 s |

The stall is thus 1.13 times its floor of 6.5 s, and the floor is above the bound.

**Tests.** `HiddenFactsCopyTest` and `HeavyFactsTest`. `HeavyFactsTest.radioBecomesTheStandbyOfAWholePictureWithThreeSensors` is an expected failure.
`ScriptedCluster.blockShardTransfers` relied on large facts to block a copy, and now uses long source names for that.

**Cost.** A copy of a shard with hidden facts sorts its ids at both ends, in the background.

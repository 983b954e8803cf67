# Repeated alerts stopped a radio's shards (LM2)

Found by an independent test of large loads.

**How it showed.** Forty beacons repeated an emergency each second at a radio. After 25 s every result was `unknown`, also for operators, and nothing was refused.

**Cause.** An owner limited its unsaved backlog by the number of updates, and a repetition took about 600 bytes.

**Fix.** `UnsavedBytes` counts the bytes that each access link must still carry, for all shards of the post. Beyond 1.5 s of a link, the owner refuses
ordinary reports, names and repeated alerts. Decisions, withdrawals and a track's new alerts pass up to 3 s. Both double while a standby is replaced. A shard
with under a thirty-second of the limit is not refused, so a stalled shard blocks no quiet one. The track rules make the repetition itself cheaper.

**Rejected.** A limit per shard lets eight shards queue eight times as much on one uplink. The link's own queue includes urgent copies, and would refuse reports during every takeover.

**Tests.** `UnsavedBytesTest` and `HeavyFactsTest.radioRefusesAlertsBeyondItsLinkAndKeepsSavingDecisions`. Both layouts of the reproduction pass, with stalls of 2.2 and 1.3 s and every amendment saved.

**Cost.** A batch's records are encoded once more, to count them. A load that exceeds a link by its bytes is now refused, where it used to end `unknown`.

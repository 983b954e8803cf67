# A post can bring back the history that a downgrade abandoned (fixed in 0.4.0)

**Found by** an independent test of the operator's tools.

**How it showed.** A post was off during a downgrade, kept its data directory, and returned after the next upgrade. It
accepted a revoked token while it was connected, shards stopped at every post, and abandoned tracks reappeared. A post
that had been added and revoked before the downgrade rejoined as a voter.

**Cause.** Both histories had used the same roster versions, epochs and generations, and posts compare only numbers.

**Fix.**

- The digest of the decisions also hashes the roster's contents. Posts whose rosters differ at one version exchange
  them and refuse the credentials that either has revoked. If both have the same posts, they repeat the missing
  revocations, and so reach one roster again.
- Records of an earlier release beside a `NAME.position` show a downgrade. The recovery at that upgrade skips
  generations and epochs, as after a restore, so the abandoned grants lose.
- An added post's roster is refused if it lacks a post, a retirement or a revocation of the receiver's.

**Still open.**

- If the post starts before the shards have resumed, its grants still win. Some shards then stop until
  `force-recover`, and abandoned tracks return. After a later start, a few can return too: 7 of 100 in one of two runs.
- A stored roster of a higher version still replaces the cluster's, and can remove a post that was added meanwhile.
- An added post rejoins if the roster has not changed since the downgrade, because it then looks like an addition that
  the others have missed. `revoke post` refuses its name; adding it again and then revoking it works in both releases.

**Not done.** Refusing such a post needs an id of each upgrade on which all posts agree before they exchange a decision.
Each post converts its directory alone, so no such id exists.

**Tests.** `AbandonedDiskTest`, `RevocationHistoryTest`, `AddedPeersTest.rosterThatLacksARevocationIsIgnored` and
`FileStorageTest`. `returnDuringTheUpgradeChangesNoTrack` and
`AbandonedRosterTest.postThatWasAddedBeforeTheDowngradeStaysOutside` are expected to fail.

**Cost.** An upgrade after a downgrade skips at least 7 generations and 7,000 epochs. A revocation of the abandoned
history can return. No message grows.

## Fix in 0.4.0

A quorum decides a [history id](history-id.md) at each upgrade, before any shard resumes. The returning post has the id of the
earlier upgrade, so it opens no session, raises `history_mismatch` and waits for `admin set-aside-data`. It refuses the
credentials that the quorum has revoked. The skipped epochs and generations are deleted. All cases of `AbandonedDiskTest` pass.

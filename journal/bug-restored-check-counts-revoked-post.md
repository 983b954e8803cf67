# The check of a restored directory counted revoked posts

**Found by** a review of [that check](bug-restored-authority-trusts-revoked-post.md).

**How it showed.** Three of five voters answered, and one of them listed another as revoked. The command sent its token,
although the four remaining voters could have revoked a second post without the one that answered.

**Cause.** The revoked post's answer counted toward the quorum.

**Fix.** More than half of the voters that no answer lists as revoked must answer too. The first condition stays, because
a captured post could otherwise shrink the quorum to itself by listing all others.

**Second find.** An independent test of the operator's tools added two posts after the backup, which revoked a cut-off
one. That post and its cut-off neighbour were a quorum of the backup's voters. So that majority must now also be
connected, which `/readyz` tells without a token.

**Test.** The `restoredDirectoryCounts` tests of `AdminCommandsTest`.

**Cost.** Such a command needs `--post` or `--url`.

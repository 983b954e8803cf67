# The check of a restored directory counted revoked posts

**Found by** a review of [that check](bug-restored-authority-trusts-revoked-post.md).

**How it showed.** Three of five voters answered, and one of them listed another as revoked. The command sent its token,
although the four remaining voters could have revoked a second post without the one that answered.

**Cause.** The revoked post's answer counted toward the quorum.

**Fix.** More than half of the voters that no answer lists as revoked must answer too. The first condition stays, because
a captured post could otherwise shrink the quorum to itself by listing all others.

**Test.** `AdminCommandsTest.restoredDirectoryCountsNoRevokedPostTowardItsQuorum`.

**Cost.** Such a command needs `--post` or `--url`.

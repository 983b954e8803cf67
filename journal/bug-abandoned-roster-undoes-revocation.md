# A post that was off during a downgrade undid a revocation

**Found by** the independent test of the operator's tools.

**How it showed.** One post stayed off while the cluster ran 0.2.0 again and revoked a token. After the next upgrade,
all posts accepted it.

**Cause.** That post kept `NAME.roster` with the higher version of the abandoned history. It cannot tell this from a
restore of its own backup, after which it [must keep the file](bug-undetected-restores.md).

**Fix.** `RevocationHistory` remembers every revocation that the process has known. The post keeps refusing those
credentials, and repeats the revocations of credentials and posts that a later roster lacks. The manual also says to
delete the file when going back. [Other cases](bug-abandoned-roster-returns.md) still depend on that step.

**Test.** `RevocationHistoryTest`.

**Cost.** One idle thread. A revocation or retirement of the abandoned history can return too.

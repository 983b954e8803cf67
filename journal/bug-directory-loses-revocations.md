# OP3, OP9, R23: the administrator's directory lost or misplaced revocations

**Found by** the independent test of the operator's tools. The manual stated R23 as a limit.

**How it showed.**

- OP3: the undo of `force-roster` failed while the forced posts answered, and the real cluster kept refusing reports.
- OP9: machines that were reinstalled from their first bundles accepted a second bootstrap, after which revoked tokens worked.
- R23: a restore, a forced roster and its undo lost the revocations of credentials, posts and federates.

**Cause.** The commands believed whichever post answered. A forced post listed the real ones as revoked again. The directory compared roster versions
across histories, and overwrote its own record of the revocations.

**Fix.**

- The undo lists the posts of the undone roster as revoked, so no later command uses them.
- `bootstrap` is refused if the directory records a history. `update-bundles` and `add-post` refuse a cluster with another root.
- Each recorded revocation that a fetched roster lacks becomes pending. `restore`, `force-roster` and `update-bundles` repeat those.

**What cannot be fixed in R23.**

- A revocation that was made without the directory, and that no survivor has heard of, leaves the same bytes as none.
- A post that is cut off gets a revocation with only a token. That token is either valid, or stolen and revoked by the majority. Spreading the revocation is right in
  the first history, and lets the thief lock everyone out in the second. The answer 202 says that it holds at that post alone.

**Tests.** `AdminCommandsTest` and `RunbookIT`.

**Cost.** A federate that was admitted again without the directory is revoked again after a restore or a forced roster.

# Administrator's commands reported a false result (N47)

**Found by** the independent test of the operator's tools.

**How it showed.** `retire-post` of the first post exited 1 after it had succeeded, and left the bundles unchanged. At a
cut-off or recovering post, `drop-source` and `update-bundles` exited 0 without their work. `force-recover --dry-run`
stated 0 tracks for withheld shards. `drop-source` said that no track remained while those of 0.1.0 did.

**Cause.** A command used the first post that answered, whatever its state, and a retired post stops before it can
answer. The endpoint took an empty result of its own picture for proof.

**Fix.** These commands select a connected post, other than the one to retire, and a post refuses to retire itself.
`drop-source` drops what it finds, and answers 409 in place of a count of 0 if its picture is not current or has tracks
without a source. The dry run prints `withheld`. `issue-token` and its siblings had the same fault for a revoked name,
which they now refuse.

**Test.** `AdminResultsIT`, `AdminRefusalsApiTest` and `ForceRecoverCommandTest`.

**Cost.** `drop-source` exits 1 for as long as any track without a source exists. `POST /v1/admin/retire-post` must go
to another post.

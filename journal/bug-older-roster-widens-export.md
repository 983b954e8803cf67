# A forced roster or a restore brought back a wider export filter

**Found by** reading, from a lead of the first fixes of 0.5.0.

**How it showed.** If the survivors or the backups preceded an `admin federate` that narrowed the filter or the markings, the new roster had the old ones, and the gateways exported under them at once.
A revoked federate was served too, until the command had repeated its revocation.

**Cause.** The new roster copied the federates of the post's own, and only revocations were repeated from `--cluster`.

**Fix.** Both commands compare the post's exports with those that `--cluster` records, where every `admin federate` writes them. They name each that differs, or all without that directory,
in `suspended_exports`, and the first roster of the new history has no filter for them. Imports continue.

**What was rejected.** Repeating the recorded filter afterwards leaves a window, and the directory can be the older of the two. Suspending every export would cost a neighbour its picture in the usual case, where nothing has changed.

**Tests.** `AdminCommandsTest.returnToAnOlderRosterSuspendsTheExportsThatHaveChanged` and `FederatedGatewayTest.newHistoryExportsNothingToASuspendedFederate`.

**Limits.** A caller of the API must name the federates itself. Images of whole machines export under their old filter until the restore, because the posts cannot recognize them.

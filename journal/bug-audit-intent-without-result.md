# Refused actions read as possibly applied in the audit log

**Found by** the independent test of the operator's tools.

**How it showed.** 4,000 drops of unknown ids left 4,000 entries `requested`, but only 1,017 results.

**Cause.** [An earlier fix](bug-audit-entries-missing.md) added the first entry, and left the result of a refused action
under the limit for attempts without effect.

**Fix.** Every submitted action gets both entries.

**Test.** `AuditLogTest.everyIntentGetsItsResult`. The test of the limit now uses forbidden attempts.

**Cost.** The limit of 2 entries a second covers only forbidden attempts. Refused actions are bounded by the limit of 200
decisions a second, as saved ones are. The lower limit cannot hold for them, because the first entry must be written
before the result is known. Refusing a credential's actions after 1,000 refusals would keep it, but would discard valid
drops after an outage.

## R24: fixed in 0.5.0

Only refusals as `invalid` now use a budget of 1,000, with 2 more a second. Past it, the credential's actions get 429 before any entry is written.
Refusals of an outage use none, so the objection above does not apply.

The post still deletes no file, because a caller could then erase entries by adding others. While 64 full files (1 GiB) exist, every action uses the
small budget. One credential then adds about 90 MB a day in place of 9 GB, by calculation from entries of 250 bytes.

`refusedActionsKeepTheLimitOfAttemptsWithoutEffect` now asks for admission first, as every caller does. Without that, it contradicted
`everyIntentGetsItsResult`. `tooManyFullFilesThrottleActionsUntilTheyAreArchived` covers the limit on files.

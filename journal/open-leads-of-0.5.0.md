# Weaker tests and untried leads after the first fixes of 0.5.0

Two independent reviews compared every changed test with `cff2d20a`, by reading. No seed or latency limit had changed. The checks below are
weaker than before and have not been restored.

| # | Test | Listed | What is no longer checked | Smallest restoring change |
| --- | --- | --- | --- | --- |
| W1 | `FeedSubmitterTest.fullTableStillTakesAnAlert` → `fullTableEvictsNoAlertAndRetriesItFirst` | Yes, but not this | The alert now arrives **before** the table fills. Admission of an alert to a **full** table, the old test's subject (rule 8), is gone. `EvictionOrderTest` has only the order. | Parameterize: call `refuseRequests(position, ALERT)` before or after the 5,000 names (set `post.refusalReason` first; count evictions afterwards). Keep the assertions. |
| W2 | `lab/rolling-upgrade/check`, `next-version.patch` | Yes | The old check proved by behaviour that an owner applies the old rule with six upgraded posts, and the new rule after `finalize-upgrade`. The new check and `RollingUpgradeIT` read only the version number; `AlertEndingsTest` calls `setEpoch` itself. Owners that keep version 7's rules after finalization would pass. (The real 0.4.0 and the digest check are stricter.) | In `RollingUpgradeIT`: one sensor raises an emergency, and another sends `cancel: any`. Assert that it ends just before finalization, and stays afterwards. |
| W3 | `FeedSubmitterTest.refuseRequests` (workload of its callers) | **No** | It now also sets `CUT_OFF` and `unreachableShard`. Its tests no longer cover a connected post whose owner refuses (a takeover), where `RetryQueue.submitRequests` sends the pending requests again with each new one. `newRequestFollowsThePendingOnes...` has only the successful case. | Run `outageDoesNotChangeTheTrack...` with both states. |
| W4 | `ClusterFixture.openConsole` | Yes | `/Live\|Playback/` applies to every caller, not only to a URL with `at`. | `new URLSearchParams(view).has("at") ? /Playback/ : /Live/` |
| W5 | `LocalLayerApiTest.staleContactStays...`, `identityThatStaysUnsaved...` | Yes | The new results follow rule 9, but the old boundary (not at 9 s, at 10 s) has no successor. The contact may end at any age from 610 s to 610 s + expiry. | Assert presence 1 s before the expiry and absence 1 s after it. In the identity test, assert presence at 9 s. |
| W6 | `TrackQuotaTest.textsCannotGrowBeyondTheSourcesShare` | Yes | The label replaces the alert fairly, but no test states an alert's result beyond the source's share. The full-picture test has that successor. | Add `assertThat(submitAlert("t0")).isInstanceOf(Result.Saved.class)`. |
| W7 | `RecordFormatTest.GATED_ENDINGS` | Yes | Three records are exempted, but only Drop and Withdrawal have released bytes. `MergeState.aliasPosition` has only `RollingUpgradeIT`. | Add 0.4.0's bytes of one `MergeState`, and assert that a merge at version 7 has no `aliasPosition`. |
| W8 | `HistoryBenchmark`, "picture at a time" | **No** | `.orElseThrow()` is gone and the boolean result is ignored, so a missing picture is timed as a fast read. | Throw if `readPicture` returns false. |
| W9 | `OutboxApiTest.fullOutboxRefusesANewId...` | **No** | The 999 stored lines now have 0.4.0's format, so no full file of the present format is read. | Call `restartServer()` before the final `hasSize(CAPACITY)`. |
| W10 | `TrackHistoryIT.checkExports` | Yes | `endsWith` became `contains`. The four flags are still checked, but not the end of the row. | `endsWith` with the new columns' values, or compare the header. |

- `RequestOrderPropertyTest` withholds a drop that would be superseded, and its expected view passes through the product's `FactLimits`.
- `MonotonicPicture.canEndMerge` and `SavedNeverLost` accept any fall of the time when a merge ends, not only to the id's own latest position.
- `DecisionNeverReversed.hidesClearing` accepts a cleared value's return on any track with a merge record.
- The lab's checker still reports every fall of `observed_at`, so a scenario with a separation can report a false violation.

## Leads from reading, none reproduced

1. **`local` does not mean stored** (rule 8). `LocalRemovals.applyLocally` answers `Local` whatever the write gives: it ignores a failure and `writeNow`'s
   `false` (error, or 2 s timeout). Above 256 KiB, `SnapshotFile.encodeContents` can also return the old contents, so `writeNow` succeeds without the removal.
   A crash then restores the alert without its cancellation. Fix: force the encoding in `writeNow`, and answer `unknown` if neither file was written.
2. **An implied cancellation is sent once** (rules 7, 8). `ReportEndpoint:261` discards the result, and the record is answered `saved`. If it was the
   sender's last record, a takeover, an overload or a crash loses the cancellation. Fix: submit it through `RetryQueue`.
3. **A refused record can end another source's emergency** (rules 1, 7). `SignalEndings.getCancellations` checks only the denying record's result.
   A batch with a refused 7700 (too old) and then a saved 1200 sends a named cancellation, although this source raised nothing.
   Fix: keep the raising record's index, and omit the cancellation if that was refused and the source had no shown signal.
4. **A flood of CoT deletes can evict an emergency** (rule 8). `isAlertOrCancellation` makes every CoT withdrawal urgent, and `EvictionOrder` takes the
   largest source's oldest urgent track. One relay's emergency goes before its later deletes (about 19,000 tracks with a 256 MiB heap).
   The same deletes can use the 16 to 32 KiB of reserve on a full disk, where the newest emergency is written last. Fix: rank tracks with an alert first in both.
5. **An attempt that throws is never repeated.** `RetryQueue.startAttempt` has no failure path. If `post.submitRequests` throws or fails, `isInFlight` stays true:
   a stored alert waits until a restart, and blocks `reviewRequests` for its track. I found no trigger. Fix: treat a failure as `Unknown`.
6. **`FUTURE_TIMESTAMP` is final for a feed's provisionally dated request.** `Outbox.computeOutcome` retries it while `acceptedAt != null`; `RetryQueue.needsRetry`
   does not, and a first attempt is never corrected. It needs a fast clock, and recovery's end between the receipt and the first attempt. Fix: the same condition.
7. **An ordinary squawk ends every field's signal.** `AsterixSignals.endsSquawk` discards all fields and bypasses `deniesSignal`, also for a last or partial record.
   After 7600 together with the state "downed" or "minimum fuel", a record with 1200 and no state cancels the emergency. The comment shows intent; the class's Javadoc promises otherwise.
8. **A refused emergency leaves the outbox unseen.** `TrackEntries.addEntry` dismisses refused entries, and `createSummary` hides them while another is pending.
   An ordinary entry for that track removes the only listing of a refused emergency (the audit log keeps it).
9. **A clock that steps back by under 10 minutes suppresses a new emergency** (also in 0.4.0). `DistressSignals.reportSignal` ignores any message older than the track's
   state, even an ended one, without a mark.

## Known remainders without a test

- An undated feed connection closes after 50 s of silence, which can lose its sender's next write.
- Two aircraft with one address are not separated in SBS, or across feeds.
- An import that is merged at its origin has `unshared_by` and no `merged_into`.
- The console lists a convoy without accuracies and names as duplicates.
- After its own saved drop, the Java client omits a surviving track until its post has that version.
- An outage can change which of several sensors moves a track. Under overload, a retry keeps only a track's last position and values.
- A restore of 40,000 tracks with two sensors saved no report for 36 s on an overloaded machine. The limit that followed was only simulated.
- `ReplicaAnswer` is one message, whatever its size.
- Not tried: gateways that have relocated to radios, a forced roster that restores a wider export filter, and outbox entries in a restored backup.

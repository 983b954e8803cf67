# Track facts

## Problem

Up to 0.3.0 the owner applied each request to the shown state, and a second set of rules merged two states after a forced
recovery. Every new kind of request needed a rule against every other kind in both sets. The result depended on the order of arrival: a
name ended an alert, a late report reverted an identity, and a correction of a device's clock lost emergencies.

## Decision

A track stores who stated what and when (`core.facts.TrackFacts`). `joinFacts` is commutative, associative and idempotent, and
`TrackView.computeView` is a pure function of the facts. The owner, the merge after a forced recovery, a feed's retries and the local layer
all use these two. Facts are keyed by cluster of origin and original id (`Scope`).
`RequestOrder`, `RequestTimes`, `DescriptionMerge`, `ClockCorrections`, `DeviceTimes`, the merges and the witnesses are deleted.
The switch added 5,859 lines to `core` and removed 5,427, so `core` did not shrink. About 950 of the new lines read the old formats and
code the new ones.

## What depends on the order of arrival

These admission rules are outside the join, and the property tests avoid them:

- Positions: plausibility, coarse and undated reports, the [reporting source](reporting-source.md) and rounding. 
- A gateway's echo, expiry and the return of an expired id, and the limits on sources, events and tracks.
- A drop or a stale mark also covers saved reports that another clock dates up to 5 s later. Names have no such tolerance.
- A drop that would remove a track that was amended later is deferred until a report follows it. It was first discarded, which
  left older claims in place when the reviving report arrived last. A second deferral then replaced a first that already applied; the owner now makes that one an ordinary drop first. It does the same when an alert keeps the track live, because the old name stayed otherwise. Simulator seed 40052 showed that a deferred drop still ended an alert, and so removed the amended track, if an earlier drop covered the same report. Its events are now recognized by its own time. A dropped or unknown track cannot be amended or named.
- An administrator's drop ends the alerts that the owner shows. An operator's drop lists those that its post showed.
- A first or unchanged report counts from the start of its time unit.
- A name that a feed has cached from before a drop is renewed for the returning track.
- A manual entry that cannot move a tombstone is discarded.

## A withdrawal by another source

Release 0.5.0 [reversed this](bug-removal-ends-foreign-alerts.md), and [no longer defers drops](bug-superseded-drop-applies-later.md).

A withdrawal from a source that raised nothing ends every earlier alert of its track, unmarked. Marking those as `order_uncertain` would err
toward showing an emergency, but was rejected. `PUT /v1/withdrawals/{id}` is documented to cancel an alert, and a device's cancellation often
arrives through another feed or from another address than its alert, which makes it another source. Each such alert would need an operator.
The cost is that a sensor that only means to mark a shared id as stale also ends its alert.

## Replication

| Option | Result |
| --- | --- |
| Every fast post holds all facts | Not built. The picture stream would need a second kind of record, and only members can become owners. |
| A version carries its facts as of its last change of view, and members log the rest | Chosen. An ordinary move implies its claims, so it costs nothing. |

A post that is no member derives a lower bound of the facts from a version. Stored keys and collected ids are bounded by count. An urgent
copy of a shard holds the newest 32 of each and a floor, and the owner sends the rest at 200 records per second.

Bits with `benchmark-codec --precision standard --scale 0.2`, 0.3.0 against this version:

| Stream | Brigade | Field |
| --- | --- | --- |
| Relay, per update | 9.90 to 9.90 | 11.74 to 11.71 |
| Shard logs, per update | 22.16 to 22.16 | 28.10 to 28.10 |
| Snapshot, per track | 75.5 to 78.7 | 103.6 to 106.9 |
| Catch-up, per track | 50.5 to 51.7 | 65.4 to 70.2 |

Measured again with merges, the relay needs 9.90 bits on `brigade` and 11.15 on `field`, and the shard logs 22.16 and 27.51. The gain on `field` is not that of
facts: the rounding of coordinates changed too.

Both loads have one source name, so they cause no fact records. This table has 500 aircraft in one shard, receivers that each report every
second, and batches of 20 ms:

| Receivers | Versions per report | Record bits per report: id as text | Id as a hash | And without implied moves | Record bytes per track in a snapshot |
| --- | --- | --- | --- | --- | --- |
| 1 | 1.00 | 0 | 0 | 0 | 0 |
| 2 | 0.50 | 88 | 52 | 30 | 79 |
| 3 | 0.33 | 104 | 54 | 39 | 107 |
| 6 | 0.17 | 116 | 54 | 47 | 194 |

`FactRecordSizeTest` is that load. A record names its track by 24 bits of a hash, unless that is ambiguous among the tracks with hidden
facts. The log's dictionary would save about 13 bits more, but it belongs to the followers' stream, which a record does not enter, and a
stored record would then depend on a codec's state. A record also used to repeat the reporting source's moves, which its version implies.

A record still costs 56 to 60 bits, against 22 for a version in a shard log. With three receivers per aircraft, followers would get 46 bits
per report in place of 7, so only members hold records. Nothing else needs them: a federation gateway exports the facts that versions carry, and each step of
a [merge](merged-ids.md) makes a version that carries all facts.

## Migration

`LegacyTracks` derives facts that give each stored view. `ReleaseDataIT` opens recorded data directories of 0.1.0, 0.2.0 and 0.3.0. The last
was stopped cleanly, because copies of three crashed posts of that format wait for a forced recovery.

Format 2 stores no time of a cancellation, and the next report leaves no trace of it. An alert that arrives after the upgrade and states an
earlier time is a late repetition of a cancelled alert in one history, and a new alert that waited for the posts in the other. It is shown as
`order_uncertain` if it precedes the upgrade (for a cancelled alert) or the stored position (for any other track with a CoT type). A copy of the
stored alert itself stays ended. `LegacyTracksTest` runs these.

## What failed

- The first version kept a creating report's milliseconds, and a snapshot grew by 13.6 bits per track. Rounding them to the time unit
  saved 6. The creation time itself costs 6.8. Predicting it from the version counter saved 1.2, a table for small counters 1.7, and
  flight levels 0.5.
- An operator's drop first ended every alert that was received before it. It lost an emergency that a jammed post had not yet delivered.
- The copy of a stored label first lasted for a whole support timeout, so every change of label after an upgrade showed a conflict. It now
  lapses with the first report from after the upgrade.
- Keys were first omitted for every stated time. A post lowers a time that is ahead, so a repetition got a later one. Every key is now
  looked up, and stored if the time is uncertain.

## Tests whose expected result changed

| Tests | Rule that changed |
| --- | --- |
| `AlertCopiesTest` | A stopped or wrong clock gives `order_uncertain`, and no time is corrected. |
| `RequestOrderTest`, `SequencerTest`, `TimeUnitOrderTest`, `LastingRemovalsTest`, `RestorationRulesTest`, `TrackApiTest` | `superseded` means that nothing shown has changed. A drop wins a tie. Only a request with an uncertain time has its key stored. |
| `FeedFilesIT` | A report with the time of a drop is superseded, but a replay usually moves it to the next time unit. The test's report is now 0.5 s later, so that both modes give one count. |
| `IdentitySupportTest`, `OvertakenReportsTest` | A late report's claims count, and the senior source's value returns with it. |
| `SeparateHistoriesTest`, `RestoredIdentityTest`, `MergedHistoriesTest`, `RestorationTest` | A merge is the join. With several sources, the position depends on the reporting source, also in `FeedSubmitterTest`. |
| `UndatedObservationsTest`, `UndatedReportsTest`, `AisDecoderTest`, `SbsDecoderTest` | The owner recognizes an exact repetition without a timeout. |
| `FencedResultsTest`, `ClusterChangesTest`, `DecisionTimeApiTest` | After a forced recovery, tracks are `unconfirmed`, and a key without a stated time is refused. |
| `TrackDetailsApiTest`, `TakSessionTest`, `MissedDropsTest`, `StoredPictureTest` | They build states from facts. |

`RequestOrderPropertyTest` and the invariant `LaterRequestNeverReversed` are rewritten, and `ViewFollowsFromFacts` is new.
`StoredKeysTest` and `LegacyTracksTest` replace the tests of witnesses and undated names. `SavedNeverLost` accepts a saved drop that leaves
its track live.

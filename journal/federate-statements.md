# A federate's statement replaces its earlier one

## Problem

The owner joined a federate's facts like any others. A join never forgets, so the importer undid it with corrections that it dated a millisecond
later, computed from a version that omits replaced alerts. The same requests passed the rules for a reused or returning id, which write to the local scope.
An independent test found 27 bugs, and 11 of them had one of these two causes.

## Options

| Option | Why not, or why |
| --- | --- |
| More corrections | The importer cannot read the owner's hidden facts, so it cannot know what to undo. |
| A new request type with a sequence number | It needs cluster version 8 and a second path until the finalization. A stream's number does not survive a failover. |
| An order in the exporter's clock | A gateway of 0.4.0 sends none, and a restore at the exporter sets it back. |
| The exporter sends only its view | A cancellation must cross with its times, and `order_uncertain` has no representation without its removal. |
| **The owner replaces the scope** (built) | No byte changes. The importer's request was already a whole statement. |

None of the rejected options was built, so those rows are reasoning.

## Design

- `ImportAdmission` takes what ordinary admission would write, and keeps only the federate's scope and the position. A request with the federate's source replaces that scope.
- The order is the importer's cluster time. Each statement leaves a retraction 1 ms before its claims, which suspends nothing, and which ordinary reports do not advance.
- That time says when a statement was submitted, not how old it is. So a paused gateway discards its stream, an exporter starts a stream only once its picture is at most 1 s older than the
  subscription, and the audit acts only once the stream is as recent as the picture in which it saw the difference.
- `ExportRules.selectExport` returns all that is sent for a version. It marks ended alerts, and omits a removal that would end or question a shown alert without the exporter's merges.

## Costs

A statement stores one more drop, about 10 bytes. A retraction by the audit waits for the stream's lag. While a post of 0.4.0 owns the shard and an upgraded gateway imports, statements are joined
without corrections, so a separated alias's alert or amendment stays on the primary until that owner is upgraded.

## Comparison

`FederationModelTest` runs seeded histories of two clusters, or three in a line or a triangle. For an id that only its own cluster changes, the origin's picture is the expected import. For a shared id,
`SharedTrackModel` knows only the saved requests. It leaves open: an imported alert after a local drop or reuse, a cancellation from a cluster that did not show the alert, and a local amendment when a
federate reuses an id that no local sensor reports. It has no expiry, and no merge at the importer, which only `FederatedExpiryTest` and `FederationTest` cover.

## What failed

A recovery joins an earlier state with the present one, which brought replaced statements back, and made a post keep showing an ancestor (seeds 37 and 83 of `lab simulate --federation`). It now takes each scope from
the state with the later statement (`FederateSourceTest`). The comparison found that a dropped marking was shown but not sent, and that an operator's drop made a later alias's alert uncertain at the federate alone.

It also found that the federate kept an alias's position if the separation fell into an outage or a change of the filter, because the primary's own position is earlier. The audit first restated that position as undated,
one time unit after the alias's. An import now [steps back](imported-merges.md) instead.

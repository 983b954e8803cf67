# An import stores its origin's merges

## Problem

The importer's amendments must follow merges that only the exporter has made, and an import must step back when its origin does. With links in each statement alone,
[amendments were lost or stayed on the wrong track](bug-unshared-id-takes-amendment.md), and [times were wrong](bug-separated-import-has-later-time.md).

## Options

| Option | Why not, or why |
| --- | --- |
| The exporter names an unshared id, or its hash | The importer may never have been given it, and addresses can be enumerated. |
| A copy of the amendment under each alias | The alias's tombstone is collected while the merge lasts. |
| The gateway's memory | A failover loses it. |
| A local merge at the importer | A federate would change local facts. |
| `merged_ids` on an import, so that clients accept the step unchanged | Clients hide the ids in that list, and a local source can still report one. |
| **A record in the federate's retraction** (built) | Every statement has one, and joins, recoveries and merges already carry it. |

The rejected options were not built.

## Design

- `ImportedMerges` has at most 32 merges, each with a key of its start and its alias's hash, a state that only advances, and the amendments inherited through it. The owner joins it, so a gateway with an older picture loses nothing.
- A statement's `MergeLink`s say which merges count. They are a new component, which only a gateway that announces `readsLinks` gets.
- The owner replaces a later position of the same federate if the statement's `steppedBackAtMillis` is later than the stored one, so a repetition steps back no further.

## Costs

By its format, a merge takes about 15 bytes in each version that carries the import's facts, and a change of the record makes a version. Imports without merges or reuses are unchanged.

# Attributes carry their origin

## Problem

At `574c381` the owner applied requests in order of arrival and kept only values. An amendment that waited in a paused post reversed a
later one, a second sensor's `unknown` erased `hostile`, a drop erased amendments, and a forced recovery lost them although a disk held them.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Order of two decisions | Arrival; compare-and-set on the version; time of the decision | Time. A version changes up to 20 times a second, so compare-and-set would fail for most live tracks, and plain HTTP clients send none. Times also make the merge after a recovery independent of its order. |
| A drop against a newer position | Always drop; only if the position is earlier; allow 5 s | Allow 5 s, which is how far a sensor's clock may lead. Without it an operator could never drop a 10 Hz track over a satellite. Sensors' deletes use the same rule and need no operation id, which was why a second delete with the same time was ignored. |
| A source's identity | A hash; its name | The name, because a conflict must say who disagrees. The codec sends a recent set of names as a table index. |
| When a contradicted source was last heard | In the track; in the owner's memory | In memory. In the track, every report would change the attributes and cost radio bits. A takeover restarts the wait, which only delays the change. The count of reports that agree on a relocation is kept in the same way. |
| End of a conflict by silence | A periodic sweep; the contender's next report | The next report. With a sweep, a single stray `friend` would replace `hostile` ten minutes after both sensors had lost the track. |
| Submitting a lost state again | A report, an amendment and a drop; one request with the whole state | One request. Separate ones show a dropped track alive between them, and the report could be refused as implausible. One function, `GenerationMerge`, tells the owner what to apply and the sender when to stop. |
| Coarse positions | Per feed; at the owner | At the owner, since the two reports can enter at different posts. A ratio of 3 in accuracy would discard a 45 m radar beside a 10 m one, so it is 5. |
| Validity beyond the expiry time | Expire anyway; keep the track | Keep it, up to 30 days. ATAK sends a marker or an alert once. |
| Stored form | Rewrite all files; a self-describing record | Self-describing. Format 1 starts with a domain ordinal below 4, and format 2 sets the high bit. The directory's number still changes, so that the earlier release refuses it. |

## What failed

The simulator's `SavedNeverLost` assumed that a superseded drop names a tombstone, and seven tests failed with the new rule.
`SingleValuePerVersion` now requires that every superseded request names a state with its effect, a later decision or a later position;
it had accepted any superseded amendment. `DecisionNeverReversed` is new.

An independent check on running posts found more. A restoration ignored a stated validity. A returning post hid a track that a later
amendment had kept. Coarse reports let an aircraft go stale and swallowed an alert's update. Three receivers' copies of one wrong message
confirmed a relocation, and a marker that a person corrected was refused. The first fix for a lost name restored it from any older state,
which brought back names that a drop had removed in 3% of the simulator's seeds; it now needs the same observation.

## Later corrections

A superseded drop was remembered only in the owner's memory, so its repetition after a takeover dropped a track that had returned. Every
superseded decision is now an operation of the log. It takes an index, so its result waits for the standby. On disk a version of 0 marks it,
which keeps older operations readable.

A restoration compared positions to tell whether two states were one object, and so lost the amendment of a marker that a person had moved far.
The owner itself keeps decisions through any relocation, and clears them only when an ended id returns. The merge now has the same rule.

# A cut-off post keeps the requests that it accepted

**Problem.** Three classes imitated the owner. The outbox joined JSON keys, a feed's retry table joined facts without admission, and the
local contacts had a third rule. Each lost something that the owner would have kept, and a removal reached only some of them.

| Option | Result |
| --- | --- |
| Store the facts that the local admission gives, and send `Request.Facts` | The owner judges one position without its predecessors, against a track that has changed meanwhile. Echoes, old positions and the priority of alerts each need a special case again. |
| Store every request | Exact, but 20,000 reports/s for 10 minutes are 12 million requests. |
| Store the requests, and omit those that cannot matter (chosen) | The owner runs only its usual rules. A steady track keeps three reports. |

## What a retry omits

`RequestCompaction` splits a source's reports into runs in which each is reachable from the previous one. It keeps a run's first two and
its last, so an owner refuses and confirms the same jumps. It also keeps a report that first states a field, one with a value or an
accuracy that no later one has, and the first and last alert of each type. Two versions failed:

- Keeping the last three reports changed which source was senior, in seed 7 of `FeedSubmitterTest`.
- Keeping only the last run changed which values an owner refused with a jump, in 5 of 8 seeds of `OutageEquivalenceTest`.

After an `overloaded` refusal, or above half of its memory, the table keeps only the last position and values of a track without an alert.
Three reports per track would otherwise triple the load of a link that is already full.

What can still differ from a connected post: the choice between several sensors that report one track, which depends on their intervals;
a position that has expired when the outage ends; and the order between a feed's requests and the outbox's. An owner refuses a decision that is
older than `expiry_seconds`, so the outbox then submits the entry's report, whose alert or validity can last longer.

## Contacts

Computing a contact by replaying the requests was rejected, because omitting a report can change the reporting source, and the symbol
would step back. A contact therefore keeps admitted facts, whose join only grows. They stay under the id for which they were stated, and
`ContactView` moves them to the present primary. Moving them at their arrival needed three repairs for merges that happened later.

## Removals

A removal that ends only what is unsaved has the new result `local`. `superseded` would be false for a request that takes effect later,
and clients repeat an `unknown`. The post also stores and submits it, because the same track can wait at another post.

## Disk

Alerts and withdrawals enter the table at their receipt, and the file is written at once after a failure, or within 250 ms. A second,
preallocated copy holds at least the first 16 KiB more on a full disk. Other retries and the contacts are written each second, or less often if
that would take over 5% of a core. An append-only log was rejected: compaction removes most of what it would hold.

## Tests whose expected results changed

| Test | Change |
| --- | --- |
| `LocalLayerApiTest`, `TakContactsTest` | No contact detaches. A position lasts until its expiry, and an identity alone ends. |
| `LocalLayerApiTest.peerGets...` | A connected post still shares a drop, and nothing else. |
| `OutboxApiTest.entryThatWasInFlightAtACrash...` | The drop removes the entry only because the picture lacks the track. |
| `FeedSubmitterTest.fullTable...` | The limit is in bytes, and old entries make room. |

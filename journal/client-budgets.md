# Budgets for clients

## Memory

Only request bodies were counted. A body of 400 KB with 200,000 invalid lines has a response of 23 MB, and 160 unread ones were
reported to take 5 GiB. A request now holds one reservation from its first byte until the socket has taken its response.

A plain limit lets a few large requests shut out all others. So a client has a share, and a request must leave a quarter of its own
size free, after the dynamic thresholds that switches use for shared buffers. With those 160 requests from one client:

| Reservation for the reports | Answered 200 | Time until all were answered | Peak resident memory |
| --- | --- | --- | --- |
| While they are parsed | 3 | 28 s | 2,055 MiB |
| Before parsing, from a count of separators | 1 | 0.8 s | 416 MiB, from 339 |

The first attempt bounded the live data, but each refused request had already parsed about 100,000 lines, and the heap grew with that
garbage. In both runs the same client's valid batch of 20,000 reports was then saved.

Streams had a limit each, which allowed 2 GiB for 2,048 of them. They now also share one. 522 unread streams held 86 MiB.

## File descriptors

The connection limits are scaled to the process's limit, less a reserve; an idle post used 63 descriptors. One pool for all listeners would
serve more consoles, but consoles could then shut out the feeds. Connections that wait for their 503 need a limit too. Suspending
`accept` instead would leave clients waiting without an answer. With 1,024 descriptors and 1,200 streams, 522 were served and 678 got 503
within 1.2 s, a new sensor's report was saved, and no epoch changed.

## Audit log

Deleting old files would let a caller erase entries, and dropping entries would let one act unrecorded. So an action past the budget is
refused, and only attempts without effect are reduced to a count.

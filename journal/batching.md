# One batching policy

## Problem

The brigade's satellite submit-to-shown p99 was 1.09 to 1.10 s on real posts at `55e3253`, against a target of 1.1 s and a floor of 0.9 s.
The link layer had its own waits, with four constants, outside `BatchingPolicy`.

| Longest wait on a forwarded report's path, brigade | Before, ms | After, ms |
| --- | --- | --- |
| The request waits to share a datagram | 60 | 57 |
| The owner collects a batch | 50 | 25 |
| The link layer limits headers, on two hops | 2 x 11 | 2 x 11 |
| The standby collects a message | 38 | 38 |

The server adds waits that trade latency for processor time, and that remain outside the policy: up to 8 ms between syncs at each member,
4 ms between polls, and 50 ms between the writes to a console (`fan-out.md`).

## Each wait by itself

Simulated: 16 satellite posts, 10,000 reports/s, seed 1. A datagram costs its two ends about 55 microseconds together.

| Change | Submit-to-shown p99, ms | Datagrams per second and post |
| --- | --- | --- |
| Owners' batches aligned in cluster time, which changes almost nothing | 1,039 | 511 |
| No wait for headers | 1,036 | 523 |
| Requests wait at most 20 ms | 1,025 | 682 |
| The standby sends every 26 ms | 1,023 | 654 |
| Aligned batches, no wait for headers, and a standby that waits at most 21 ms | 1,027 | 650 |
| All owners' batches every 25 ms | 1,016 | 636 |

The owner's wait is the cheapest to cut. Only reports with three hops reach the p99, so only shards outside their home got the shorter interval.
At 20,000 reports/s the p99 fell from 1,041 to 1,022 ms, for 574 datagrams a second instead of 518. One real `brigade` run of 180 s
(`11a576c`, seed 31, with other changes) gave 1,074 ms. The interval now also follows the standby's, so a division's home shards write half as many entries.

## Where a satellite's bits go

The same simulation at 20,000 reports/s, before the change, in bits per update:

| Picture | Repairs | Ethernet, IP, UDP, encryption | Requests and results | Link headers, acknowledgements | Log to the standby |
| --- | --- | --- | --- | --- | --- |
| 19.8 | 22.5 | 13.3 | 4.3 | 4.2 | 2.7 |

Repairs use only spare capacity, so they stay. Real brigade runs also have radios, whose direct copies, reports and mirrored streams this table omits.
Three alternating real runs gave about 93 bits at `574c381` and 100 at `55e3253`, and the run above gave 104. The 135 of an earlier run did not recur.

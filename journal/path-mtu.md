# Path MTU

Problem: full datagrams were IPv4 packets of 1,500 bytes. On a path with an MTU of 1,400 and no ICMP, heartbeats passed and
full segments never did. The post stayed `connected`, kept its shards and saved nothing.

Two options remove the fault:

1. Never send a packet above 1,280 bytes, the minimum of IPv6. The payload falls from 1,450 to 1,210 bytes.
2. Start there and probe for more, as in RFC 8899.

Probing can at best reach the old size, so the old size is its upper bound. `LinkBenchmark`, simulated reference links, seed 1:

| Case | 1,450 bytes | 1,210 bytes |
| --- | --- | --- |
| Saturated radio: goodput | 232.8 kbit/s | 230.6 kbit/s |
| Saturated radio: p99 delay | 830 ms | 805 ms |
| 160 kbit/s to a radio: p99 delay | 815 ms | 750 ms |
| 150 KB bursts between satellite posts: wire rate | 715.8 kbit/s | 718.5 kbit/s |
| The same: datagrams a second | 72.3 | 84.1 |
| Messages of 200 bytes | equal | equal |

The fixed size was chosen. It costs a saturated radio 1% of its goodput and bulk transfers up to 19% more datagrams. Probing
was not built for that gain. It would need a size per route, probes, a detector for a path whose MTU falls, and a way to split
a segment that already has a sequence number and is part of repairs. A fall of the MTU would still stall the path until it was
detected; with the fixed size nothing happens.

Separate sizes for IPv4 and IPv6 would gain 20 bytes, but a post can change its address family while segments are in flight.

The train that tests a slow link went from 8 to 10 datagrams, so that it keeps its length in bytes and still exceeds a
shaper's burst.

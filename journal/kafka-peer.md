# A fair Kafka to compare with

The comparison is worth something only if Kafka is set up well. `kafka-benchmark/run` gives it the lab's links, load and
faults. [The manual](../docs/performance.md#apache-kafka) has the results; this file records how the settings were chosen.

## Tuning runs

One Kafka-only run each, of 110 or 120 s, on a shared machine at a load of 45 to 75. Latency is submit to shown at the
satellite reader. "Controller" marks a run in which the killed broker was also the active controller.

| Reports/s | TCP | Heartbeat / session, s | Requests in flight | p50, s | p99 before the kill, s | Failover, s | False leader changes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | BBR | 0.25 / 3 | 1 | never started | | | |
| 20,000 | BBR | 1.5 / 4 | 1 | fell behind | | 9.9 | 5 |
| 1,000 | BBR | 1.5 / 3 | 2 | 9.6 | 30.1 | 9.1 | 2 |
| 20,000 | BBR | 2 / 6 | 1 | kept up until the kill | | 20.1, controller | 0 |
| 1,000 | BBR | 2 / 6 | 1 | 4.4 | 12.8 | 9.2 | 0 |
| 1,000 | BBR | 2 / 9 | 2 | 5.6 | 10.6 | 16.6 | 0 |
| 1,000 | Reno | 2 / 6 | 1 | 3.8 | 7.1 | 10.1 | 0 |
| 1,000 | Reno | 2 / 5 | 2 | 6.3 | 9.1 | 21.2, controller | 0 |

- A short heartbeat interval was a wrong guess. Kafka also uses it as the request's timeout, so below the round trip no
  broker ever registers. At 1.5 s, sessions of 3 and 4 s fenced healthy brokers every few seconds. 2 s and 6 s were
  stable in every run. A session of 5 s was stable in its one run, and could gain Kafka up to 1 s of failover.
- More requests in flight cost latency: a broker serves one request per connection at a time, so the others only queue.
- Reno beat BBR at 1,000 reports/s, probably because it does not pace small bursts, so that load is published with Reno. It
  was not tried at 20,000 reports/s: with 1% loss and a 600 ms round trip, the Mathis formula gives it 0.2 Mbit/s per connection.
- Each hop of Kafka is a request and a response: produce, the followers' fetch, their next fetch, the reader's fetch. Each
  also waits for the previous exchange, and a lost segment holds up its whole connection. That, and not bandwidth, is its
  latency at 1,000 reports/s.
- Not tried: partitions by home post, fetching from a follower, numeric keys, other zstd levels and linger times.

## Where the comparison leans

| For Kafka | For trackpicture |
| --- | --- |
| No encryption, no fsync, no label, domain or affiliation | With `standby_count = 1`, as in 0.1.0, an update is on two posts; Kafka's `acks=all` waits for three |
| Two posts read; in trackpicture all five do | Takeover ends at the save; Kafka's at the producer's acknowledgement, up to 0.3 s later |
| SIGKILL resets its connections at once | The radio's bits count per saved update, and about a sixth are compacted; Kafka's count per record delivered |
| Its satellite reader holds no replica; trackpicture's figure is the worst post's, with its log traffic | |
| It has caught up once it holds what the satellite reader held, not all that was saved | |

## What went wrong in the measurement

- The first analysis called a load "not carried" when a slow failover ran into the end of the run. It now judges only the
  reports from before the kill, and the kill comes 40 s before the end.
- With 20 s of warm-up, trackpicture's radio was still loading 60,000 new tracks when the measurement began, which decided
  its p99. Seeds 3 and 4 therefore have 60 s.
- Seeds 2 and 3 ran while the machine's load was 90 to 170, and trackpicture had 24 and 7 false takeovers. In seed 3 its
  protocol threads stalled for up to 0.9 s. Kafka, with its 6 s session, had none. The price of a fast takeover is this
  sensitivity to a starved processor.
- The runs of 0.1.0, seeds 11 to 13, replace those four. Each had an 8-core machine to itself, and no false takeover.

## The runs of 0.4.0

Kafka (`--kafka-only`) and trackpicture (`4fb5780e`) alternated on one idle 32-core machine, with Kafka's settings unchanged. Both now store each update on three posts.
Neither had a false takeover, and trackpicture had no violation.

| Seed | Kafka: satellite p50, p99, p99 before the kill, s | Failover, s | Records/s at the radio | trackpicture: satellite p50, p99, s | Radio p99, s | Takeover, s |
| --- | --- | --- | --- | --- | --- | --- |
| 82001 | 8.5, 27.0, 27.0 | 11.0 | 794 | 0.71, 1.19 | 4.50 | 1.89 |
| 82002 | 7.6, 23.0, 11.1 | 10.2 | 868 | 0.70, 1.19 | 4.26 | 1.95 |
| 82003 | 8.4, 39.0, 14.5 | 25.6, controller | 833 | 0.70, 1.14 | 4.39 | 1.93 |

Two figures are worse than [in 0.1.0](figures-before-0.4.0.md#comparison-with-apache-kafka): the satellite p99 (1.10 to 1.14 s then) and the radio's p99 (3.6 to 3.9 s then).
The radio's p99 is 5.1 to 5.2 s in the 30 s after its outage, and 3.0 to 3.4 s in the 30 s after the kill.

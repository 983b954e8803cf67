# Real senders' values: omit, refuse or qualify

**Problem.** 14 of 22 inputs from public reports and real producers were lost or misread (B8 to B16). Each had a test of one
value in one format, so the question was where each kind is decided once.

| Kind | Decision | Rejected |
| --- | --- | --- |
| Invalid optional value (B8) | `OptionalValues` checks a value before it is cached. A sensor protocol omits and counts it. `feed` does so for a table's number that is out of range. The API refuses. | Omitting a table's unreadable number too: `3,000` or a shifted column would end with exit status 0. Omitting a marking: the track would look unmarked, so a long one is cut. |
| Counter beside a sentence (B9) | A number is no time if its key names something else, if another is days nearer to now, or if a calendar time contradicts it. | Always the nearest number: a Coast Guard line has two true times 2.9 s apart, and an existing test caught the change. |
| Addressed event (B10) | It is counted and never used, alerts included. `All Streaming` is ATAK's name for everyone. | |
| Exercise (B11) | An unmarked event states `false` only if it is an alert, or if the decoder has seen its uid in an exercise. | Always stating `false` adds a claim to every CoT track. Never stating it shows a device's later real emergency as a drill. |
| Future start (B12) | It is counted unless it is valid at its receipt. | Holding it until then needs durable state for a plan, which is no track. |
| Row ids (B13) | A bare `id` beside a name such as `device_id` is refused, with both remedies. Traccar is a dialect. An accuracy of 0 is none. | Preferring `device_id` silently joins all targets of a radar that is the device. |
| Qualifiers (B14) | Saturated values are omitted. Multilateration has at least 200 m. NACp is a 95% radius, or 2.45 deviations. | AIS's accuracy bit: its usual value states no bound. |
| Distress (B15) | An alert without a fix follows the ordinary position once a minute, valid for 10 minutes. A cancellation of that kind ends it. | An alert in each message fills a track's 32 events within seconds. A single alert would outlast a signal that ends while the feed restarts. |

**Wrong guess.** `b-a-o-can` first became a pure cancellation. Release 0.3.0 documents that it also marks a track stale, and
`TakClientIT` caught that.

**Found on the way.** `FeedInputHandler` closed a failed connection with a void promise, which Netty rejects.

**What remains.** The decoder's memory of exercise uids ends with its process. A track that leaves an exercise during a restart
keeps the mark until it states `opex="o"`, raises an alert or is dropped. `POST /v1/reports` has one result per record, so a
transponder table's distress there ends only with its validity.

**Tests whose expected result changed**

| Test | Rule |
| --- | --- |
| `IndependentDecoderIT` | The AIS speed 1022 and the altitude 4094 mean "or more". |
| `ColumnNamesTest`, `PublicExportTest` | `squawk` and the navigational status are read. `icao_address` alone is still a track's id. |
| `FeedFileReaderTest` | GeoJSON is read. |
| `CotDecoderTest` | A cancelled `b-a-g` names its kind. |
| `FeedSendersTest`, and `delayedCotName…` and `senderWithOneConnectionPerEvent…` of `SensorFeedIT` | [Sources](bug-feed-sender-identity.md); the last two use `source = "host"`. |
| `FeedServerTest`, `TakServerTest`, the client of `TakClientIT` | [Protobuf](tak-protobuf.md) is read and offered. |
| `MessageFramerTest`, `AisBacklogTest`, `ReportReaderTest` | See [CDATA](bug-end-tag-in-cdata.md), [backlogs](bug-ais-backlog.md) and [coordinate columns](bug-unread-coordinate-columns.md). |

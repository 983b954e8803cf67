# Feeds: what an independent test found

The feeds had unit tests only. Someone who had not written them read the code, and then tested it against real posts
(`SensorFeedIT`, `TakClientIT`, `IndependentDecoderIT`, `FeedFilesIT`). Every faulty input on the list of known faults
gave the right result at once, and 1,400 random AIS position messages and their names matched `gpsdecode`.

| Fault | Found by | Fix |
| --- | --- | --- |
| `--speed 300` took 291 s instead of 72 s, and tracks aged meanwhile. A track's reports were spaced 100 ms apart, so one busy vessel held up its file | Replaying the recorded files | Reports within one time unit are merged into the last. Spacing without waiting would date them in the future; sending all would keep the first of each unit, and lose a file's last report |
| A last line without a line end, or a cut-off event, vanished when a TCP connection closed | Reading | The remainder goes to the decoder, which accepts or counts it |
| A logger's time before an AIS sentence was ignored, so an old log looked fresh | Reading | It dates the report; one without a zone is refused |
| An unchanged name was sent once, so a track that another feed created later never got it | Reading | It is sent again after 60 s |
| The kernel discarded 14,031 of 200,000 datagrams on a busy machine, uncounted | The benchmark | `buffer_overflow`, from `/proc/net/udp`; 64 datagrams per read instead of one |
| With three posts and the sender on two cores, a new process lost 78,218 of its first 200,000 CoT datagrams, because one thread both read and decoded them | The benchmark under `taskset` | A second thread reads into a 32 MiB queue, and none of 1,200,000 was lost. It costs about 0.1 core at 20,000 datagrams/s. One run each |
| An SBS log saved by a spreadsheet was rejected as a CSV file without a header | Generated file variants | Quotes, semicolons and tabs are read |

About 240 generated variants of CSV, NDJSON, CoT, SBS and AIS samples, read by `feed`'s file reader, showed no silent misread.

A wrong guess: files at 10,000 to 17,000 reports/s looked like a slow client, but every format had that rate. The test
cluster declared the default 10 Mbit/s links, on which a post forwards 12,500 reports/s by design.

## The speed of a CoT file

Problem: a CoT file was fed at 12,000 to 13,700 reports/s, below the peak load. Most of that was an overloaded machine: on a quiet
one the same benchmark gave 23,900 to 32,600. CoT was still half as fast as every other format, and XML was the wrong suspect. Of
the reader's time, Netty's `DelimiterBasedFrameDecoder` took 38%, since it reads each byte through a checked call; three
`OffsetDateTime.parse` calls per event took 25%; the XML parser took 16%.

The reader alone, on 200,000 events, in the third and fourth pass; three alternating runs on a busy machine:

| Change | CoT, microseconds per report | CSV with RFC 3339 times |
| --- | --- | --- |
| Start | 12.1-16.7 | 3.4-4.8 |
| `MessageFramer` searches for the delimiter's last byte, a word at a time | 6.5-10.4 | |
| Also `UtcTimes`, a direct parser of `yyyy-MM-ddTHH:mm:ss.fffZ` | 4.8-6.1 | 2.0-3.2 |

The first pass, which includes compilation, fell from 37-40 to 23-30 microseconds. One round of the whole benchmark then fed a CoT file at 37,600
reports/s, and the other formats at 45,200 to 53,100, on a shared machine. Live CoT uses the same code. A parser written for
CoT alone was not tried: the XML library's checks are worth its share.

## File variants, second run

About 310 variants of CSV, NDJSON, JSON, CoT, SBS, AIS and roster samples showed no silent misread and no crash. Four messages named
the wrong cause, and were corrected: an empty file; a comment before JSON, which is then read as CSV; `--charset utf-16`, which
split characters at line ends; and an SBS line with half a position. AIS sentences that a spreadsheet has split into cells are
still refused, because their checksum covers the commas.

# Columns, units and public exports

Problem: the columns `SOG`, `Speed (m/s)`, `alt_ft` and `hostility`, and the JSON key `speed`, vanished with exit code 0. Times in
seconds replayed 1,000 times too fast, and no public AIS or ADS-B export could be read.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Public exports | One parser each, or one table of stems and units with a dialect per publisher | The table. A dialect is a column mapping, the same mechanism that users have, plus a zone and placeholders |
| A speed without a unit | Assume m/s; save the report and name the key; refuse | Refuse. An assumption can be wrong by a factor of 1.9, and a corrected report would be `superseded` once the first was saved |
| Any other unknown column | Fail the run, or name it | Name it. The Danish export has 18 such columns, and 0.1.0 documents that they are ignored |
| The unit of a Unix time | An option, or the magnitude | The magnitude, from 1980 to 2199. A small whole number in `observed_at` stays milliseconds, as 0.1.0 documents |
| OpenSky's `time` or `lastposupdate` | `time` makes a repeated position look fresh; pacing by `lastposupdate` stalls for as long as the first row's position is old | `lastposupdate` dates the position, and `time` paces the replay |
| Unsorted tables | No sorting; an external sort; a window | A window of 400,000 records, which ran in a heap of 256 MB. An external sort would read a whole day's file before the first report. Sensor logs are not sorted, since the order of an event and its delete matters |
| `--speed 600` on three real recordings had 139 reports refused as `implausible` | Count them as skipped; resend each until the relocation is accepted; tell the owner the factor | `replay_speed`. Skipping freezes fast tracks, and resending takes the time units of later reports |

## Speed

Nanoseconds per report of ten fields. Both builds ran alternately in one JVM on a busy machine; each figure is the median of 120
passes over 5,000 reports, and each range covers two or three runs. Separate JVMs varied by 60%, which hid the differences.

| Build, relative to 0.1.0 | CSV | NDJSON | NDJSON with an unknown key | NDJSON in bodies of 10 |
| --- | --- | --- | --- | --- |
| 0.1.0, in the last three runs | 3,390-4,265 | 1,226-1,308 | 1,158-1,475 | 1,002-1,545 |
| Every member is buffered, then the keys are resolved | 0.87-0.90 | 1.26-1.30 | 1.27-1.33 | 1.56-1.64 |
| Also a presence mask, and a layout's checks made once | 0.86-0.88 | 1.18-1.28 | 1.17-1.31 | 1.16-1.27 |
| Also the API's own keys stored directly | 0.83-0.88 | 1.06-1.18 | 1.10-1.18 | 1.06-1.12 |
| Also line ends found a word at a time | 0.85-0.86 | 1.02-1.04 | 1.08-1.09 | 1.06-1.10 |

## File variants

About 550 generated variants of eleven samples showed no crash and one silent difference: no-break spaces stayed in a call sign.
That was corrected, as were five ordinary forms that were refused: a quoted cell with a line break, a unit in a value, `NaN` in
JSON, an MMSI with digit groups, and a snapshot whose time follows its aircraft.

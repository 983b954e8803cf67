# Reading ASTERIX

**Problem.** No radar could be connected. The target was 20,000 reports/s on under half a core.

**Options.** A decoder of every field, generated from the specifications, builds a tree for about 15 values that a track needs.
Chosen: a table of each category's item lengths, one pass that records offsets, and bit reads from those. Only this was built. No
maintained pure-Java library for ASTERIX or pcap was at hand.

**Decisions**

- A record has no length, so a block is checked whole before any of its records is used. CAT021 before edition 2 has another
  profile; it is expected to fail this check, but no recording of it was tried.
- A track number keeps its last address for records that omit it. Otherwise one missed Mode S reply would make a second symbol.
- A number is reused after its start or end flag, after a jump of 20 km plus 3 km/s, or after two minutes' absence while its sensor kept
  sending. Plain silence was rejected: a link outage would erase every officer's amendment.
- A feed forgets its numbers when it restarts, so the owner also starts a new track for an `asterix:` id that its sensor has ended or
  that is confirmed at an implausible position. An independent test found that such a number inherited "hostile" 220 km away. It also found
  that a first record without a position lost the start, and that a duplicate address kept two aircraft in one track.
- A radar's targets wait up to 15 s for its CAT034 position, which replaces a configured one because radars move.
- Mode 4 and 5 replies set no affiliation. That is an officer's or a fusion system's decision.

**Check against tshark 4.0.17,** on the nine public recordings of CroatiaControlLtd/asterix, JADE and jASTERIX. Radars without a stated
position were given one, and GeographicLib computed the expected positions.

| | Records | Result |
| --- | --- | --- |
| CAT062 | 34,960 | Id, time, position, altitude, speed, course, squawk, callsign and accuracy agree. All 220 starts and 202 ends are found, and no others. |
| CAT048 | 130 | 128 agree, in position within 3 m. Two have no position. |
| CAT021 | 3 | They agree. |

Two differences are deliberate: tshark reads the flight level -1 as 4,095, and the callsign `00000000` is a placeholder. The check found two
faults. A track's last record repeats its time, so it was taken for a duplicate. A range beyond 256 NM was not read.

**Throughput.** 20,000 CAT062 reports/s over UDP, 25 to a datagram, for 20,000 tracks: both feed threads together used 0.159, 0.155 and 0.153 core in three
consecutive 15 s windows. That includes submission, and not the owners. Three posts and the sender shared three cores of a loaded machine. Of 1,200,000 records all were
received, and 24,016 attempts were refused as `overloaded`.

**Not read.** CAT062 with only Cartesian positions, and an extended range that follows other expansion items. All sensors in a file are one source, the token's.

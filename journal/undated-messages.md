# Copies of undated AIS and SBS messages

Problem: a message without a time is dated at its receipt, so a copy has the later time and wins. The decoder remembered one
message per track for 25 s. Latitudes 54.0, 54.002 and a copy of the first moved the track back, and a sentence repeated every
30 s stayed fresh and revived a dropped track.

| Option | Result |
| --- | --- |
| A longer window for the last message | Misses every copy that follows a newer message. A parked aircraft and a moored vessel send equal messages, and would go stale |
| Refuse every message that was seen before | The same stationary objects go stale |
| Share one history among a post's feeds | Misses the copy that another post receives |
| Compare with the ingress post's picture | That picture is up to 2 s behind, which is several ADS-B positions |
| An exact history per feed, and a check at the owner | Chosen |

These options were compared on the cases in `AisDecoderTest`, `SbsDecoderTest` and `UndatedObservationsTest` by reasoning; only the
last was built.

The feed sees the exact message, and so can also judge stationary objects. An equal AIS message has an equal UTC second, so a
real one arrives whole minutes later, and two in a row are at least three minutes apart. The owner sees rounded values from all
feeds. It remembers the positions that it held, and also refuses a position that lies straight behind the track, which is an
earlier fix that a faster feed missed.

What cannot be decided: a copy of a stationary object's message that arrives at the object's real interval or through another
feed, and a first reception of a delayed message that states no velocity. Later fixes gave the guess
[time limits](bug-return-trip-freezes.md), and made the history [outlast a takeover](bug-copy-after-takeover.md).

## Log times

The forms come from public logs and issue threads of AIS-catcher, libais, pyais, Signal K, the Danish Maritime Authority's AisLib
and OpenCPN's recorder. Refusing every line with unknown digits was rejected, because station numbers, signal levels and line
numbers are common and a user could not get past the refusal. Only text that has the shape of a time is refused.

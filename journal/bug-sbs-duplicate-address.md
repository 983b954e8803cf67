# Two aircraft with one address were one track in SBS

**Found by** the fix of [the same bug in ASTERIX](bug-duplicate-address-joins-aircraft.md).

**How it showed.** One aircraft's ordinary squawk cancelled the other's 7700, and its next 7700 raised it again. One of them had no symbol.

**Cause.** The address is the only id of an SBS line.

**Fix.** `SbsAddress` keeps an address's runs of positions of which each is reachable from the previous one. A run of three becomes `sbs:ADDRESS-2` if the first aircraft
is still heard, or is in distress with at least two positions. (With one, an independent test of the fix, OU2, split an aircraft whose first position was wrong, and OU16 did so with a second receiver's copy, which no longer counts.) Otherwise it is a relocation, as before. A line with a position belongs to that aircraft, with its squawk and flags.

**What cannot be decided.** A line without a position is the same bytes from either aircraft:

| One history | The other | What is shown |
| --- | --- | --- |
| The first squawks 7700, and the second 1200. | The reverse | An uncertain emergency on both. It stays certain, on the first alone, if that had sent it for 15 s before the second's first position. |
| The first has changed to 1200. | Only the second's 1200 is still heard. | The emergency stays. It becomes uncertain once a denial follows its last signal by 15 s, and ends with the first denial after the second has been gone for two minutes, or for 30 if it has the emergency too. |
| The first is SWR12, and the second DLH4. | The reverse | Both have the label `DLH4/SWR12`, and no velocity. |

The mark is the existing `order_uncertain`, which every interface shows. The feed obtains it with a cancellation of its own alerts that is stated 1 ms before the alert. A remark
in the alert's detail was rejected, because the console does not show it. The command `feed` separates the aircraft and keeps the emergency, but the API has no way to state the mark.

A second aircraft that sends no position, or one within 10 km, leaves no evidence in a line: its 1200 is the first's change of squawk, and ends the emergency until the next 7700.
Marking every ended emergency instead would end none.

**Tests.** `SbsDuplicateAddressTest`, and `DistressSignalsTest.secondAircraftWithTheSameAddressDoesNotEndAnEmergency`.

**Cost.** One distance per position, and about 150 bytes per address. A wrongly decoded position delays the end of an emergency by up to 15 s.

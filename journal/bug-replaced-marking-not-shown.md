# A SECRET position was shown as UNCLASSIFIED (CN15)

**Found by** an independent test of the clients and connectors.

**How it showed.** One sender reported an accurate position as SECRET, and then a coarse one as UNCLASSIFIED. The coarse one waited, but its
marking counted, so the API and TAK clients got the SECRET position as UNCLASSIFIED. A label that the second report omitted had the same fate.

**Cause.** The periods of replaced markings were kept for federation, and only an export read them.

**Fix.** `Markings.fromTrack`, which every output uses, adds each replaced marking under which the position, a remaining claim or an alert was
stated. It uses the export's tests of a period. The binary stream sends a whole record when a move leaves such a period.

**Test.** `ReplacedMarkingTest`.

**Cost.** A source that lowers its marking must state its values again before the higher one disappears. Periods are kept only from cluster version 8. Two
reports of one time unit count as the later one's.

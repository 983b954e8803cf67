# A cluster of mostly radios stalls shards under jamming and partitions

K50. Found by the project's own fault tests. Open.

**How it shows.** `radio-brigade` on real posts had 24 stalls of up to 21.7 s, when radios fell to 64 kbit/s with 30% loss and
when the satellite posts were cut off.

**Cause.** Jammed radios keep their roles too long, and grants go to relays that are lost. [Radios without a
relay](radio-majority.md) has the measurements.

**Attempts.** `experiments/radio-majority/` removed the stalls in an earlier version, but failed another test. It was not ported
to this version.

**Test.** `StallLimitTest.radiosAreJammedInAClusterOfMostlyRadios` (14 to 26 s with three seeds) and
`RadioPartitionTest.radiosWithAQuorumLearnEveryNewGrantWithoutDigests` are expected failures.

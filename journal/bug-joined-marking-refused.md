# A joined marking of over 128 bytes was not read back, and did not cross to a federate (CN17)

**Found by** an independent test of the clients and connectors. A search for the same mistake found the federate's case.

**How it showed.** Two sources with ordinary NATO markings gave 151 bytes. `feed --replay` refused each such row of an export. A federate
that was listed for both markings took the track for invalid, and retracted it with its alerts.

**Cause.** An output joins the markings, and both inputs applied the limit of one marking to that text.

**Fix.** A report and an import can have 512 bytes of markings. In a report, each still has at most 128.

**Tests.** `TrackDetailsApiTest.joinedMarkingOfAnOutputIsReadBack` and `FederatedExportTest.trackCrossesWithMarkingsThatTogetherExceedTheLimitOfOne`.

**Cost.** A longer text counts toward its track's weight. Beyond 512 bytes, and at a federate of 0.4.0, the refusal remains.

# A feed ended emergencies that no sender had denied (FI1, FI12, NC2, NC3, NC4)

**Found by** an independent test of real senders (FI1, FI12), and an independent test of clients and connectors.

**How it showed.** A radar's end of track cancelled the 7700 of the aircraft that it had lost. So did a CAT062 record without the
subfield, an SBS line that was cut inside its squawk, and a table's empty cell. A table with its newest row first raised an
emergency that had ended.

**Cause.** Each path took the absence of a signal for its end. The end of track was a stale mark, which ends its source's alerts.

**Fix.** A signal ends only with a message that has the field that raised it. `AsterixSignals` keeps the signalling fields, and
`TableSignals` does so for cells, with the time of each track's last denial. An id with an alert gets no stale mark, and becomes
stale by its age. A last record's flags, a coasting track's, the squawk 0000 and a cut field deny nothing. readsb writes the state
0 for messages without one, so a sender of partial records ends a state only beside a squawk, 10 s after the last signal. Its
permanent alert is any changed squawk, and raises nothing.

**Rejected or failed.** An absent extent of I062/080 or I048/020 still denies its flag, because ASTERIX defines it as zeros and
encoders omit it. The first version of the table's rule never ended readsb's emergencies: its word `none` counted as an empty
cell.

**Test.** `AsterixIdentityTest.endOfTrackKeepsItsEmergency`, `recordWithoutTheSignalsSubfieldKeepsItsEmergency`,
`AsterixDecoderTest.defaultsOfPartialRecordsNeitherRaiseNorEndAnEmergency`,
`DistressSignalsTest.cutOrUnknownValueDoesNotEndASignal`, `FeedRunTest.signalOfATableEndsWithALaterRecordThatDeniesIt`.

**Cost.** An alert whose field is never sent again lasts for its validity.

**A later fault.** Once `POST /v1/reports` could end signals too, NC3's script failed again: the API took the ordinary position that
`feed` sends with the squawk 7700 for a denial. Only another squawk denies now
(`SignalEndingsApiTest.ordinaryReportWithAnEmergencySquawkEndsNothing`).

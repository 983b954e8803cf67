# Records of real senders were misread (FI4, FI5, FI6, FI9, FI11)

**Found by** an independent test of real senders.

**How it showed.** readsb's CAT021 gave tracks without a callsign or speed. An odd size code of edition 2.1 lost its block. A
beacon without a fix was shown at 0, 0 although it sent coordinates. A reflection moved a real aircraft. A MAYDAY with the word
LATEST raised nothing.

**Cause.** The decoder had no cache for partial records, took the last bit of I021/271 for an extension, discarded the time stamp
63, did not read I048/030, and matched TEST inside words.

**Fix.** `AsterixAdsbValues` completes records as SBS does. The item has at most two bytes. A sender in distress reports its last
position as a coarse one. The codes 1, 2, 4 and 10 are ignored. TEST is a word, NOT A TEST raises an emergency, and an
acknowledgement does not. `MOB OFF` followed by a location ends nothing. A vehicle's address type sets the land domain, and a
declaration or a bare ampersand in a TAK message's detail is repaired. Several mesh messages can share a connection.

**Rejected or failed.** CAT062's surface bit sets no domain, because taxiing aircraft have it too. A split plot is of a real
aircraft, and stays.

**Test.** `AsterixDecoderTest.positionHasTheValuesOfEarlierPartialRecords`, `oddSizeCodeOfEditionTwoOneEndsItsItem`,
`replyThatTheRadarMarksAsFalseIsIgnored`, `DistressSignalsTest`, `TakProtobufTest`.

**Cost.** One cache entry per address.

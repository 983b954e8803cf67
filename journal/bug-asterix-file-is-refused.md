# Ordinary ASTERIX files were refused, or lost targets (FI10, FI15)

**Found by** an independent test of real senders.

**How it showed.** A file whose first block was CAT002 or long was read as text. Targets that waited for a second radar's position
were discarded, depending on the time of day.

**Cause.** Only the first 11 bytes decided the form. The time that selects a file's date also served as a timeout's clock.

**Fix.** `AsterixLayout` follows an unusual binary start through up to 1 MiB, until it reaches a block that parses. Files without
receipts have no timeout, only the limit of 4,096 waiting targets. A capture can have SNMP and a clock that starts at 1970. Simple
packet blocks are refused, and IPv6 fragments are counted.

**Test.** `AsterixFileReaderTest.firstBlockCanBeUnreadOrLong`, `targetOfAFileWaitsForItsRadarAtAnyTimeOfDay`,
`captureCanHaveSnmpAndAClockThatStartsAt1970`.

**Cost.** A pipe whose first 11 bytes are not UTF-8 text can wait for 64 KiB.

# An SBS altitude with grouped digits is misread

**Found by** a test of file variants.

**How it showed.** In a log that a spreadsheet had saved with decimal commas, the altitude `9.000` was read as 9 ft, and `9 000` was omitted.

**Cause.** The decoder replaced decimal commas, but knew no group separator.

**Fix.** In a line with semicolons or tabs whose latitude has no decimal point, the separator of thousands is removed from the altitude.

**Test.** `SbsDecoderTest.altitudeBesideDecimalCommasCanHaveGroupedDigits`.

**Cost.** A line without a position, in a file with semicolons and decimal points, now reads `9.000` as 9,000 ft. SBS states whole feet.

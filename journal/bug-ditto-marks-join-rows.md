# Two lone quotation marks removed the rows between them

**Found by** an independent test of the clients and connectors.

**How it showed.** A table with ditto marks in rows 2 and 5 lost rows 3 to 5 without a result.

**Cause.** By RFC 4180 those lines are one quoted cell.

**Fix.** Lines are not joined if two of them are whole rows, with every column and at least three cells with digits. The
rows with a lone quote are refused, and the others are read.

**Test.** `ReportReaderTest.dittoMarksJoinNoRows`.

**Cost.** A quoted cell that contains a whole row on a line of its own is read as separate lines.

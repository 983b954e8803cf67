# Times of NMEA and SBS logs were a minute or an hour early (N40)

**Found by** the independent test of the connectors.

**How it showed.** With a ZDA sentence every 10 s, 36 of 60 AIS positions of a log were superseded. SBS positions after
the end of daylight saving time were `too_old`.

**Cause.** A clock sentence advanced by the time of reading, which is zero in a file, and a message's second could lead
it by only 3 s. `atZone` takes the earlier of two valid offsets.

**Fix.** `NmeaClocks` measures how far its clock was behind at each new sentence, and allows that much more lead, up to
53 s. `SbsClock` takes the offset that is nearer to the receipt on a live feed, and otherwise to the previous line. A
log whose clock sentences are over 56 s apart can still have positions in the wrong minute, since a message states only
its second.

**Test.** `LogClockTest`.

**Cost.** None.

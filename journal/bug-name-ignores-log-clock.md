# An AIS name ignored the time of the sentence before it

**Found by** an independent test of the clients and connectors.

**How it showed.** A name that a `$PGHP` sentence dated 20 minutes ago replaced the current one.

**Cause.** Only positions used the times on lines of their own.

**Fix.** Names use them too.

**Test.** `NmeaLogTimesTest.wrapperDatesAName`.

**Cost.** None.

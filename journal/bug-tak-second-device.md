# A TAK device missed the events of another with the same package and address

**Found by** the second independent test of the clients and connectors.

**How it showed.** A second device that connected after the first had disconnected never got its emergency.

**Cause.** The new connection continued the old author, so the states were withheld as echoes.

**Fix.** A connection continues the author only if it reports one of that author's tracks within 5 s, as a device does
with its own position. Otherwise it gets the withheld tracks.

**Test.** `TakSessionTest.deviceThatRepeatsNoTrackOfTheLastConnectionGetsTheWithheldOnes`.

**Cost.** The second device gets these tracks 5 s late. A client that reconnects and stays silent gets its own events
once.

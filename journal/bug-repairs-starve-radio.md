# Repairs keep a radio's picture waiting

Found by the project's own accounting of a radio's link. Fixed.

**How it showed.** After the loss of a relay in `PreviewTest`, repairs took half of the radio's link for 12 s, and the picture almost none. In a real `area-jamming`, a
geostationary relay sent 62 kB of repairs in 30 s while its radio was catching up.

**Cause.** Heartbeats and acknowledgements ignore the pacer. Each carried a repair of up to 1,168 bytes in its spare room, which kept the pacer closed for segments.
A backup also took the half of the link that it was offered for idle capacity.

**Fix.** A repair of over 200 bytes to a radio needs a pacer that has been idle for 10 ms. A sender counts the other senders' use before it protects its picture.

**Tests.** `RadioRepairTest.repairsOnHeartbeatsDoNotStarveThePictureOnALongPath` and `backupSendsNoRepairsWhileTheRelayFillsTheLink`.

**Cost.** A large repair leaves up to 10 ms later. `LagLimitTest.busyRadioLosesDatagrams` has 1.2 to 1.8 s over its six seeds.

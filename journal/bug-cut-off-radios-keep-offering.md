# Radios that are cut off together kept their links busy

K68. Found by the project's own fault tests.

**How it shows.** Four radios that were cut off from the satellite posts with 60,000 tracks sent about 200 kbit/s for the whole
partition, although they saved nothing.

**Cause.** Their offers outlasted the trial of a source, and started again at the next one.

**Fix.** A radio keeps a source while an offer awaits its turn or its answer.

**Test.** `RadioPartitionTest.radiosWithoutAQuorumStopOfferingALargePicture`. After 60 s the radios have the same picture, and use
less than a fifth of their links.

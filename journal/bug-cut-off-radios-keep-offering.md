# Radios that are cut off together keep their links busy

K68. Found by the project's own fault tests. Open.

**How it shows.** Four radios that were cut off from the satellite posts with 60,000 tracks sent about 200 kbit/s for the whole
partition, although they saved nothing.

**Cause.** Their offers outlast the trial of a source, and start again at the next one.

**Attempts.** `experiments/radio-majority/` keeps a source while offers are open. It was not ported to this version.

**Test.** `RadioPartitionTest.radiosWithoutAQuorumStopOfferingALargePicture`, an expected failure: after 60 s, they still use more than
a fifth of their links. With 24,000 tracks, they are quiet after 90 s.

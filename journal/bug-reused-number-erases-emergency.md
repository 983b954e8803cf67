# A reused track number erased an aircraft's emergency (FI3, FI17)

**Found by** an independent test of real senders.

**How it showed.** Track 7 squawked 7700 and fell silent. Its number started another track 8 s later, and the emergency and its
position were gone. An aircraft that had continued under another number lost its emergency too.

**Cause.** The new object took the same id with `new_track`, which ends the id's alerts, and the state of the signal outlived the
reuse.

**Fix.** A number's next object takes the first id without an alert: the number itself, or the suffix `-2` to `-4`, or else the
time. The feed asks its own state and the picture, which includes aliases and local contacts. After a restart it continues an
alerted id only near that track's position. A target that would end an alert or inherit an address is another object if the stated
speeds cannot explain its distance, with a margin of 10 km, since CAT048 has no start flag. The largest unexplained step in the
public 30-minute recording is 7.3 km. A signal follows its object to a new id, and ends under both.

**Rejected or failed.** A suffix for every reuse would change every id that programs know, and fill the picture with ended tracks.

**Test.** `AsterixIdentityTest.numberThatIsReusedDuringAnEmergencyGetsAnotherId`,
`restartedFeedContinuesAnAlertedIdOnlyNearItsPosition`, `reuseOfAFormerNumberKeepsTheEmergencyOfItsAircraft`,
`distantTargetDoesNotInheritTheAddressOfItsNumber`.

**Cost.** A few more ids. `feed` has no picture, and knows only the signals of its own input.

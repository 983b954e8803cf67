# N29: one damaged byte in identity.properties stopped a post

**Found by.** An independent test of outages.

**Symptom.** The post exited with status 1 or 2 at every start.

**Cause.** Without a checksum, damage looked like another post's directory.

**Fix.** The file has a checksum. A damaged file is rewritten. The state is kept if the checksum or all the values still
match the configuration, and is otherwise quarantined like a damaged log. A changed value in a file of format 1 or 2 is
still refused, because those have no checksum.

**Wrong guess.** The first version took any file without the checksum's key for an older format. Changing one bit of
every byte showed that a damaged line feed hides that key.

**Test.** `DataDirectoryTest.anyChangedBitOfIdentityIsRepaired` and
`stateIsKeptOnlyIfDamagedIdentityStillProvesItsOwner`.

**Cost.** A new key in data format 3.

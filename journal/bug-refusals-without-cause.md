# Files were refused without their cause (N43)

**Found by** the independent test of the connectors.

**How it showed.** A ZIP entry with an umlaut gave `malformed input off : 0`, gzip under the name `.json` gave `not
valid UTF-8`, and AIS-catcher's JSON and readsb's traces gave `the input holds no report`. A roster with a no-break
space gave only a line number.

**Cause.** Entry names were read as UTF-8, and `FeedFormat` took each of the other files for a format that it reads.

**Fix.** Entry names are read as code page 437 unless they are marked as UTF-8. AIS-catcher's lines are read as AIS.
Gzip, ZIP, trace and GeoJSON files that cannot be read are named as such, and a TOML error names a space or a quote from
a word processor.

The independent test's script also demands that both trace files yield a track. That would add a format, so the script still
reports those two.

**Test.** `FeedRunTest.zipEntryWithAWindowsNameIsRead` and `gzipUnderAnotherNameIsNamedAsTheCause`, `FeedFileReaderTest`
and `TomlTableTest`.

**Cost.** None.

# A roster value made every `cluster.toml` unreadable (N49)

**Found by** the independent test of the operator's tools.

**How it showed.** After the revocation of a name with U+007F, or `add-post` with 1,000,000,000 kbit/s, no command could
read the cluster's directory or a bundle.

**Cause.** Values were written as JSON, which permits a plain U+007F, unlike TOML. The API lacked the file's limit on
`link_kbps`.

**Fix.** U+007F is escaped. The API refuses such a rate, and the file accepts one that a roster already holds.
Concurrent commands also no longer share one temporary file.

**Test.** `TomlTableTest.everyControlCharacterIsWrittenReadably` and
`AdminRefusalsApiTest.linkRateOutsideTheRostersRangeIsRefused`.

**Cost.** None.

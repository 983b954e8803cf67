# One track with over 65,535 bytes of details stopped the console (CN16)

**Found by** an independent test of the clients and connectors.

**How it showed.** Four sensors reported 17 merged ids with long, differing texts. The console could not read its stream, and showed no later emergency.

**Cause.** The binary stream wrote the length modulo 16 bits.

**Fix.** Such a record keeps 12 conflicts, 12 claims and the 12 most restrictive markings, and counts the others in `omitted_statement_count`, which the
console shows. A longer length field was rejected, because it needs a new subprotocol and leaves the released ones broken.

**Test.** `TrackFieldsApiTest.detailsThatExceedTheirLengthFieldOmitStatements`.

**Cost.** Only the JSON outputs have every statement of such a track.

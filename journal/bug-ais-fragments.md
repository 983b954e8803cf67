# AIS fragments were not joined (N42)

**Found by** the independent test of the connectors.

**How it showed.** A vessel had no name if each fragment came from a new UDP port, or if two tag-block groups with one
sequence id interleaved.

**Cause.** `AisReassembler` keyed a partial message by the sender's port, and not by its group.

**Fix.** The key includes the group. A fragment without a partial message of its own continues the only one of its host
that fits.

**Test.** `AisFragmentsTest`.

**Cost.** None.

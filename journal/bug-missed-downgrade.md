# A post that had missed a downgrade refused `set-aside-data` (OT7)

**Found by** an independent test of the operator's tools.

**How it showed.** After a finalization, three posts went back to 0.4.0 with a restore. The fourth stayed `recovering` without an alarm that named a cause, and refused the runbook's command.

**Cause.** The command required a peer's statement of another history. The old build refuses a handshake of cluster version 8, so no session carries one.

**Fix.** A peer that has proved an earlier version, and then opens no session, raises `protocol_mismatch` at the newer post too. `set-aside-data` is accepted if such peers are a quorum.

**Tests.** `UdpTransportTest.peerThatProvesAnEarlierVersionAndOpensNoSessionIsRecorded` and `RolledBackQuorumTest.postSetsItsDataAsideOnlyIfAQuorumHasAnEarlierVersion`.

**Cost.** A running post that `finalize-upgrade --without` has excluded now raises that alarm at the others.

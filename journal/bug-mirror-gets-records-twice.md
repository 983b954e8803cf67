# A delayed attachment made a relay send a backup its records twice

R31. Found by simulator seed 721099. Fixed from cluster version 8.

**How it showed.** A backup counted `picture_malformed_messages`, discarded its mirror and reset its session with the relay.

**Cause.** The backup had answered two invitations with the same position. A fault delayed the second `Attach` by 6.5 s, and the relay had detached the backup by then, so it accepted that position again.
A `Copy` has no index, so the backup decoded the same records twice.

**Fix.** When a backup attaches again, the relay states where its copies resume, and the backup skips those that it has.

**Rejected.** An index in each `Copy` would enlarge every record. The statement at a first attachment is not needed.

**Test.** `MirrorAttachmentTest` runs that seed, and failed before. A change of the protocol's timing can make the seed miss the case.

**Cost.** One short message per repeated attachment.

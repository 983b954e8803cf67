# A delayed attachment makes a relay send a backup its records twice

Found by simulator seed 721099. Open.

**How it shows.** A backup counts `picture_malformed_messages`, discards its mirror and resets its session with the relay. It then fetches a new mirror, and cannot continue the stream meanwhile.

**Cause.** The backup had answered two invitations with the same position. A fault delayed the second `Attach` by 6.5 s, and the relay had detached the backup by then, so it accepted that position again.
A `Copy` has no index, so the backup decoded the same records twice.

**Reach.** By the code, no radio can get a wrong state from this: a repeated record changes the mirror's digest, and a mirror continues a stream only at a position with the radio's digest.

**Proposed fix.** Give each `Copy` the low bits of its index, and ignore one that does not continue the mirror. That changes the size of every copied record, so the scenarios must be measured again.

**Test.** `MirrorAttachmentTest` runs that seed, and is an expected failure. A change of the protocol's timing can make the seed miss the case.

# A post with a full disk blamed the quorum for refusing commands

**Found by** the independent test of the operator's tools.

**How it showed.** The first post had restarted with a full disk and was `connected`. `admin revoke` failed there with
"no contact with a quorum".

**Cause.** Such a post serves the picture but cannot vote. One message covered both causes.

**Fix.** The message names the start and the disk, and the commands prefer a post without `storage_stalled`.

**Test.** `AdminCommandsTest.commandSkipsAPostWithAFullDisk`.

**Cost.** None.

# One host name with an underscore broke every command

**Found by** the independent test of the operator's tools.

**How it showed.** After `add-post --host cp_harrier`, every command failed, including the `retire-post` that would have
removed the post.

**Cause.** Java's URLs cannot have such a host. The commands gave the client every post's URL, and it refused the list.
A running client failed on the same URL in a status.

**Fix.** `init`, `add-post` and `set-address` refuse such a host. The commands and the client skip one that is stored.

**Tests.** `AdminCommandsTest.hostThatNoUrlCanHaveIsRefused` and `storedHostThatNoUrlCanHaveBreaksNoCommand`.

**Cost.** None.

# What a cut-off post has accepted is on one disk (the rest of R7, open)

**Found by** reading the manual against the brief.

**How it shows.** If a post's disk is lost before it reconnects, its outbox, its feeds' waiting requests and its audit log are lost too. A
peer of its group still shows the contacts, but submits none. An action also continues if its audit entry cannot be written.

**Cause.** A post that is cut off alone has no second disk. A peer cannot tell a destroyed post from one that has cancelled the entry
after their group split, and it gets refused API reports in the same form as accepted ones.

**Considered.** A peer that submits what it holds would save cancelled and refused reports. Refusing an action without an audit entry
would stop all operators of a post with a full disk. Neither was built. [A restart](bug-restart-loses-unsaved-emergency.md) now keeps
what was accepted.

**Test.** `OutboxApiTest.entryIsSavedAfterTheLossOfItsDisk` is expected to fail.

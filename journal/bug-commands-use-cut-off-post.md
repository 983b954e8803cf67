# Commands failed at a first post that was cut off

**Found by** the independent test of the operator's tools.

**How it showed.** `retire-post` failed for lack of a quorum while only the roster's first post was cut off, although the
manual says that it uses the first connected post.

**Cause.** It skipped only the post to retire. `revoke`, `add-post`, `drain-post`, `set-address` and `force-recover` used
the first post that answered too.

**Fix.** All of them prefer a connected post, and use the first that answers if there is none. The search does not try a
failed post twice, and sends no token to a post that is being revoked.

**Test.** `AdminCommandsTest.commandSkipsAPostThatIsCutOff`.

**Cost.** If no post is connected, a command without `--post` asks each post once.

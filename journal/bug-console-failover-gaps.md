# The console did not use a cut-off post (N54)

**Found by** the independent test of the console.

**How it showed.** It did not move to the only post that answered, and showed 7 of 157 tracks after a move by hand. Its
URL named a dead post, and an action took 13 s to resolve.

**Cause.** Only a connected post was accepted. A track that had left the filter waited for a version that the post
lacked. The list of posts belonged to one tab, and an action waited for its timeout.

**Fix.** A cut-off post is accepted after 3 s. Such a track returns as it was last shown. A new tab uses a list of posts
that is under five minutes old, and the header has a link to the current post. A move repeats open actions at once.

**Rejected.** A page cannot change the origin in its address bar without a reload, which discards its picture.

**Test.** `console/test/browser/outages.test.ts`.

**Cost.** The posts' names and URLs are in the browser's local storage.

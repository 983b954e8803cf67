# A second `force-roster` made the first one impossible to undo

**Found by** the independent test of the operator's tools, from the code.

**How it showed.** The undo refused the posts that the first command had fenced, as "no member before force-roster".

**Cause.** The directory kept only the roster from before the last forced one.

**Fix.** It keeps one per era, and the undo takes the newest in which all named posts are members.

**Test.** `ClusterInitializerTest.undoReturnsPastASecondForcedRoster`.

**Cost.** None.

# `add-post` ignored its default ports and `tls = false`

**Found by** the second independent test of the operator's tools.

**How it showed.** On a retired post's host the new post got the ports 7401, 8444 and 8090, and TLS in a cluster without
it.

**Cause.** Retired posts counted as users of their host's ports, and any host off loopback got TLS.

**Fix.** Retired posts do not count, and a member off loopback without TLS shows that the roster disabled it.

**Test.** `AdminResultsIT.firstPostIsRetiredThroughAnotherPost` and
`ClusterInitializerTest.addedPostFollowsARosterWithoutTls`.

**Cost.** None.

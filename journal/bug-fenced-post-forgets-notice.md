# A restart made a fenced post answer `saved` again

**Found by** the independent test of the operator's tools.

**How it showed.** A post that had raised `retired` restarted while no survivor was reachable. It then saved reports with
the other fenced posts, and no member ever got them.

**Cause.** The survivors' notice was only in memory.

**Fix.** `peers.json` records it. It ends as before, when its sender is retired or sends data again.

**Still open.** A fenced post that no survivor has reached [does not know of the fence](bug-fenced-results-are-lost.md),
unless [another fenced post tells it](bug-fence-notice-not-forwarded.md). The same holds after the loss of its data directory.

**Test.** `UdpTransportTest.noticeOfRetirementOutlastsARestartUntilItsSenderIsRetired`.

**Cost.** None.

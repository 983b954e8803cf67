# A feed cannot tell two programs of one host from one that reconnects (K22, ended by a safe default)

**Found by** the review of known bugs, and reproduced by an independent test.

**How it showed.** Two programs that connected in turn were one source, so the second silently overwrote the first's affiliation.

**Cause.** CoT, SBS and AIS do not name their sender, so `FeedSenders` has only addresses and sockets.

**The two histories.** `hostile` twice, a close, and `friend` twice on a new connection come either from two programs, which
disagree, or from one that reconnected and changed its mind. The same holds if the first connection stays open.

**Options.** One source per host hides the first history's conflict. One source per socket makes a new source of each event from
a sender that connects for every event, as ATAK does between peers. Detecting a half-open connection decided only some cases, and
is deleted.

**Decision.** By default a source is a connection, but a new one continues a closed one whose domain, affiliation, label and type it
does not contradict. Both histories then show a conflict, which ends when the first source's support does. A feed with
`source = "host"`, and every feed that connects by itself, has one source per host.

**Test.** `FeedSendersTest.twoProgramsThatConnectInTurnAreTwoSources` and `hostScopeMakesAllSocketsOfAHostOneSource`. Two other
tests there had expected a contradicting connection to continue the name, and now state the same affiliation.

# Replaced voters start the cluster again (fixed in 0.4.0)

**Found by** an independent test of the administration.

**How it showed.** Both voters of five posts were reinstalled, and reached only each other for 30 s. They granted epoch
1 again. Six shards then had two owners, and connected posts showed two pictures.

**Cause.** A first boot asked only the voters. Decisions are compared by their epochs, so two grants of one epoch stayed
unnoticed.

**Fix.** A voter that knows no grant also asks the non-voters. It becomes active once one of them supplies a grant, all
have answered, or more than half of all members have answered and 4 s have passed. A non-voter that knows no grant waits
for active voters. A sole voter had the same gap, and has the same rule.

**What remains.** A reinstalled majority cannot be told from a first boot, unless a first boot waits for every post. A
brigade cannot meet that condition. Neighbours' digests of their decisions now cover the pairs, so `digest_mismatch` names
the other side for as long as one epoch has two grants. The runbook has the remedy. No side stops by itself, because
neither can tell which history is the older one. Where one history has the higher epoch, it replaces the other.

**Wrong guess.** Emptying and restarting only the reinstalled posts is no remedy. The others' replicas had mixed both
histories, and on real posts the cluster did not converge. Every shard needs a new generation, so every post must stop.

**Tests.** `RolledBackQuorumTest.replacedVotersGrantNothingWithoutAMajorityOfTheMembers` and
`firstBootNeedsAMajorityOfTheMembers`; `twoGrantsOfOneEpochAreReportedUntilTheReplacedPostsRejoin` for the alarm.
`replacedMajorityOfTheMembersGrantsNoEpochAgain` is expected to fail.

**Cost.** None if every post votes. Otherwise a first boot needs more than half of all posts, and takes up to 4 s longer
while a non-voter is absent.

## Fix in 0.4.0

Empty disks start nothing without `admin bootstrap`, which is refused if any reachable post has data or the roster of a
history. A mistaken one in a partition starts [another history](history-id.md), which exchanges nothing with the first.
The rules that inferred a first boot are deleted. The tests are `BootstrapTest`, and in `RolledBackQuorumTest`
`replacedMajorityOfTheMembersGrantsNoEpochAgain` and `mistakenBootstrapMixesNothingAndIsReportedUntilTheReplacedPostsRejoin`.

# One member's loss in a cut-off site stops its groups

R28. Noted in the [design](sites.md). No fix is possible while a group survives the loss of two members.

**How it shows.** A site of three is cut off, and then one of its posts is killed. The other two save nothing until the quorum returns.

**Two histories.** In the first, that post is dead. In the second it has driven out of the site's reach and into the quorum's, where it holds every saved update and takes the groups over, as the promise for a double loss requires.
The two remaining posts receive the same datagrams in both. If they continued, the second history would have two owners.

A commit on two of three disks would let them continue, but no member could then take over alone. The brief's posts are destroyed and jammed in pairs, so that is the worse trade.

**Tests.** `SiteTest.memberLostInACutOffSiteStopsItsGroupsUntilTheQuorumReturns` and `memberThatLeavesItsSiteForTheQuorumTakesItsGroupsAlong` run the two histories. Sites now also run under the random faults of `SiteSimulation`.

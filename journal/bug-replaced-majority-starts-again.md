# Replaced voters start the cluster again (open)

**Found by** an independent test of the administration.

**How it showed.** Both voters of five posts were reinstalled, and reached only each other for 30 s. They granted epoch
1 again. Six shards then had two owners, and connected posts showed two pictures.

**Cause.** A first boot asks only the voters. Decisions are compared by their epochs, so two grants of one epoch stay
unnoticed.

**Fix.** None yet. Requiring a majority of all posts at a first boot passed that case on real posts, but was not fully
tested in time. A reinstalled majority cannot be told from a first boot.

**Test.** The two expected failures of `RolledBackQuorumTest`.

**Cost.** None.

# A multicast feed did not survive a change of its interface

**Found by** the second independent test of the connectors.

**How it showed.** After its interface was deleted and created again, a feed received nothing and said `connected`. A
post did not start while that interface had no address.

**Cause.** `MulticastMembership` joined once, at the start, and its failure ended the start.

**Fix.** The interfaces are compared every second. After a change the feed joins with a new socket, and without an
interface it is disconnected.

**Test.** `MulticastMembershipTest`.

**Cost.** A misspelled `interface` no longer stops the start. It gives a warning and a disconnected feed.

# Radios that had relocated one at a time lost each other

NR4. Found by the independent check of clients' records on 0.4.0. Fixed.

**How it showed.** Seven radios relocated while connected. When both fast posts were isolated, the radios formed three islands and saved nothing.

**Cause.** A post learned an address from the peer's packets, or asked for it once it missed that peer. Radios talk only to their hubs, so they asked when the hubs were gone.

**Fix.** A post that a peer hears at a new address contacts every other peer until that answers. A hub also answers with an address that it heard over a minute ago, for two posts that moved out of each other's reach.

**Rejected.** Gossip of addresses needs an age for each, which 0.4.0 would ignore, and it would not spread the post's URL.

**Test.** `RelocationTest.postsThatMoveOneAtATimeAndTalkOnlyToAHubLearnEachOthersAddresses`.

**Cost.** One exchange of profiles with each peer per move, five a second. A silent peer gets another attempt every 24 s.

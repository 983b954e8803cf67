# A relocated post was judged by its first link for ever

NR1, NR3 and NR5. Found by the independent check of clients' records on 0.4.0. Fixed.

**How it showed.** A post that had relocated to a radio never replaced a lost standby. As a first standby it subscribed again for each new track, and the picture did not converge. After most radios had moved to fast links, the last one was in every group.

**Cause.** The roster keeps the first rate. The rules for the seconds after a link's fall applied whenever the announced rate was lower, and the roster alone could make the radios a quorum.

**Fix.** Those rules apply for 30 s after a post was last seen as fast (`hasLinkJustFallen`). A radio of the roster counts towards a quorum of radios only while it is one.

**Rejected.** Writing the new rate into the roster needs a vote, and would not help a post that stays on its backup radio for hours.

**Tests.** The three tests of relocations in `GroupRepairTest`.

**Cost.** A fall that lasts over 30 s can now cause a copy over the slow link.

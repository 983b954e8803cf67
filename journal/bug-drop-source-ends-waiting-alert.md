# `drop-source` ended another source's emergency that waited at a cut-off post (OT4)

**Found by** an independent test of the operator's tools.

**How it showed.** A faulty source had raised an emergency. A feed and an operator at a cut-off post raised their own on the same track.
After `admin drop-source` on the other side and the reconnection, neither was shown, and the outbox entry was `superseded`.

**Cause.** An operator's drop names each alert that was shown. The owner gave an administrator's drop only their kinds, as 0.4.0 did for
every drop, so it ended each earlier alert of that kind.

**Fix.** The owner lists the alerts that it shows in the request, which is then an operator's withdrawal like any other. Only a drop from a post of
0.4.0 still names kinds. Under cluster version 7 the stored facts are converted as for the other drops.

**Test.** `SourceDropTest.alertThatWaitedAtAnotherPostOutlastsTheDroppedSourcesAlert`.

**Cost.** None.

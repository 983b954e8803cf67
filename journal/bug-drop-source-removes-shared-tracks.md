# `drop-source` removed other sources' data

**Found by** the second independent test of the operator's tools.

**How it showed.** It dropped another sensor's emergency and an operator's entry, because the faulty source had named
their domain.

**Cause.** `Picture.findTrackIds` selected by the source of the domain alone.

**Fix.** It selects only tracks without another source's value, a conflict, an amendment or a manual entry. A position
has no stored source, so a track that others have only moved is still dropped, and returns with their next report.

**Test.** `AdminRefusalsApiTest.dropSourceKeepsTracksThatOthersDescribe`.

**Cost.** None.

# An oversized evacuation request lost all of its detail

**Found by** an independent test of the clients and connectors.

**How it showed.** A `_medevac_` element with over 1 KiB of attributes did not reach the TAK clients, so they lacked
even the frequency and the number of casualties.

**Cause.** Only an element's children could be omitted separately.

**Fix.** An essential element loses up to 16 of its longest attributes first.

**Test.** `CotEncoderTest.oversizedEvacuationRequestLosesOnlyItsLongestAttribute`.

**Cost.** None.

# During an outage, a SECRET label was shown and saved as UNCLASSIFIED (OU5, OU6)

**Found by** an independent test of the fixes to outputs.

**How it showed.** A source stated a label or a position as SECRET, and later reported as UNCLASSIFIED. A cut-off post's contact had those values without SECRET (OU5). After the outage,
the label could also be saved without it (OU6).

**Causes.** Only an owner recorded the periods of a source's replaced markings. The retries omitted the report that began a period, because later ones also stated a marking.

**Fix.** The local admission records the periods too, also for an alias. The retries keep each report that changes its source's marking.

**Tests.** `LocalLayerApiTest.contactsLabelKeepsTheMarkingUnderWhichItWasStated`, `AliasContactApiTest.aliasLabelKeepsTheMarkingUnderWhichItWasStated` and
`FeedSubmitterTest.labelKeepsTheMarkingOfItsPeriod`.

**Cost.** Under overload, a marked track keeps two reports instead of one.

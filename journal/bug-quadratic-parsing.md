# One request blocked the HTTP API (N20)

**Found by** the independent test of the clients' interfaces.

**How it showed.** Fifteen reports whose `lat` was 16,000 digits and a letter blocked an event loop for over 30 s.

**Cause.** `NumberParser.PLAIN` had `\d+[.,]?\d*`, which tries every split of a run of digits.

A reading of every regular expression and parser of outside input found three more quadratic cases.
`JsonRecord.hasField` normalized every key again for each array named `ac` or `reports`. `CotEvent` copied an element's
path for each of its children. An NMEA line with many sentences had its other text searched for a time once per
sentence.

**Fix.** The quantifiers are possessive, a JSON key is resolved once, a CoT path is cut at 64 characters, and such an
NMEA line is refused.

**Test.** `ParsingTimeTest`, whose five cases each exceeded 20 s before, and
`AisFragmentsTest.lineWithManySentencesAndLongAnnotationsIsRefused`.

**Cost.** An NMEA line is refused if its sentences times its other characters exceed 147,456.

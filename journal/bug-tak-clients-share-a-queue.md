# One TAK client's overload delayed the others' emergencies

**Found by** the second independent test of the connectors.

**How it showed.** Beside a TAK sensor with 5,000 reports/s at a radio, another credential's emergencies took up to 19
s.

**Cause.** All TAK clients were one client for the fair queue.

**Fix.** Each credential is its own client.

**Test.** `FeedSubmitterTest.eachCredentialIsItsOwnClient`.

**Cost.** None.

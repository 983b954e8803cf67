# The console repeated the report of a dropped local contact

**Found by** an independent test of the clients and connectors.

**How it showed.** A voice report ended `unknown`, and the operator dropped its local contact. After the outage the
console repeated the report, and the track appeared at every post.

**Cause.** The refused drop counted as finished, while the earlier report stayed open.

**Fix.** The drop replaces the open report and stays open itself until the owner answers, because the first attempt can
have been saved.

**Test.** "the drop of a local contact replaces its unknown report, and is repeated" in
`console/test/unit/operations.test.ts`.

**Cost.** None.

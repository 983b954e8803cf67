# The CSV picture omitted `order_uncertain` and all but the most severe alert (CN14)

**Found by** an independent test of the clients and connectors.

**Cause.** It had only `cot_type`. An export has the column `alerts`.

**Fix.** The picture has that column too, as its last, so the others keep their positions.

**Test.** `TrackDetailsApiTest.csvPictureHasEveryAlert`. The row in `csvExportKeepsTextFromBeingEvaluated` has the new cell.

**Cost.** None.

# Tables with unread parts of a coordinate gave wrong positions (fixed)

**Found by** an independent test of the clients and connectors.

**How it showed.** `Long Dir` and `Lat Min` were ignored, so positions were saved in the wrong hemisphere or at whole
degrees. Below a second header with an unknown name for the id, the coordinates were swapped.

**Cause.** The reader used the columns that it knew, and kept the first header after an incomplete one.

**Fix.** `Long Dir` and similar names are read. A row is refused if an unread hemisphere is beside a known one, if it
has whole degrees and a column of minutes, or if it follows an incomplete header that moves a coordinate. A header
without two known names cannot be told from a bad row, and only that line is refused.

**Test.** `unreadPartOfACoordinateIsRefused`, `longDirIsAHemisphereAndAMinimumIsNoPartOfACoordinate` and
`rowsBelowAnIncompleteHeaderWithOtherCoordinatesAreRefused` in `ReportReaderTest`.

**Cost.** Some correct rows are refused, as described below.

**Variants.** A later test found that `Lat,Min,Lon,Min`, unnamed columns of minutes, the hemispheres `O` and `S.`,
unnamed hemispheres after both coordinates, and a header that continued a row still gave wrong positions. `S.` is now read,
and the others are refused. The tests are in `ReportReaderTest`.
Whole degrees that are each followed by an unread number below 60, and unread letters such as `S,E` after both coordinates,
are now refused even if those columns have another meaning.
The same cells can be either, so the
refusal stays, and names its remedy: `--columns 'column 5=ignore'`. A column's number also addresses one without a name.
`refusalOfColumnsThatResemblePartsOfCoordinatesNamesAWorkingRemedy` applies the remedy that it is given.

**Signs.** A `-` in a hemisphere column was a placeholder like any other, and so north or east. It is now refused beside a
positive coordinate, as `+` already was. Both readings agree for a negative one. A column that is named only `ns` or `ew`
can have another meaning, so its `-` stays a placeholder if the other column is absent or has an unrelated value.
`minusSignInAHemisphereColumnIsNotReadAsNorth` and `unreadPartOfACoordinateIsRefused` show this. A table with signed
coordinates and `-` for an empty hemisphere must now leave those cells empty.

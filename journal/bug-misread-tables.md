# Tables were misread with exit status 0 (N38)

**Found by** the independent test of the connectors.

**How it showed.** A file that ended inside a longitude put a vessel 1,100 km away. `35.000` ft became 35 ft. The AIS
placeholders 0, 0, 102.4 and `NO NAME` became values. Columns `N/S` and `E/W` were ignored, so a track was in the wrong
hemisphere.

**Cause.** A short row was refused only if it lacked its latitude. A point was a decimal mark unless a coordinate had a
comma. Tables and live feeds had separate lists of placeholders. No field stood for a hemisphere.

**Fix.** A last row without a line break is refused if it lacks cells and ends in a value other than its label. The
first attempt refused every such row, which broke an existing test of a typed row that ends after its label.

A point in `35.000` is ambiguous if no coordinate shows a decimal mark, and the file has another separator than the
comma or sexagesimal coordinates. Tables use the live feed's placeholder names. `Hemispheres` applies named hemisphere
columns, and refuses a row whose unnamed ones would change a sign.

A file that is cut inside the last cell of a row cannot be told from a whole file without a final line break, which is
common, so it is still accepted.

**Test.** `MisreadTableTest`.

**Cost.** Two ambiguous forms that were accepted are now refused; the changelog has the upgrade step.

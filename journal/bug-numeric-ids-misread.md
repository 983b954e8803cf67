# Ids that a spreadsheet or a data frame took for numbers were other ids

**Found by** 633 generated variants of six CSV and five JSON samples, and by trying related inputs. No variant crashed the reader.

**How it showed.** The id `1001.0` made another track than `1001`; that was the only variant that was misread. Long ids that a spreadsheet had
saved as `3.56938E+14` made one track of several objects. A GeoJSON altitude in quotes was omitted without a message, and such coordinates were refused.

**Fix.** A whole number's `.0` is removed from an id, except under the name `track_id`, whose text must read back from an export. A table's id in scientific notation is refused
with the cause. GeoJSON coordinates can be text.

**Left as they are.** Code fences, comments in JSON, full-width digits and accountants' negative numbers are refused with a message. No sender of tracks writes them.

**Tests.** `ProducerTableTest.wholeNumberOfADataFrameIsTheSameId`, `idThatASpreadsheetHasRoundedIsRefused` and `geoJsonCoordinatesCanBeText`.

**Cost.** One comparison per report whose id starts with a letter.

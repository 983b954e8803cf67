# A Java stream hid an emergency that followed a drop

**Found by** the independent test of the fixes to reads.

**How it showed.** With one sensor's clock 3 s fast, an alert that was saved after a drop never appeared.

**Cause.** The client required a later observation after a drop, which the owner does not for an alert.

**Fix.** An alert needs only a higher version.

**Test.** `ClientPictureTest`.

**Cost.** If `force-recover` revives a dropped alert, the stream shows it, as the post does.

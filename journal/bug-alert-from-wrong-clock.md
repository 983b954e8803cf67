# Nobody saw the emergency of a device with a fast clock

**Found by** the independent test of the connectors.

**How it showed.** An emergency that was dated 8 s ahead was refused as `future_timestamp`. CoT has no result, so the
device did not notice.

**Cause.** Alerts had the limit of ordinary reports, which their sensors repeat.

**Fix.** `DeviceTimes` dates an alert, a cancellation or a delete of a live feed by its receipt if it is too far ahead,
or over 30 days old. Events that arrive together keep their order.

**Test.** `DeviceTimesTest`, `SensorFeedIT.alertAndDeleteWithAWrongClockTakeEffect`.

**Cost.** The copies of such an event through two feeds get different times.

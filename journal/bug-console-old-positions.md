# UI9 to UI12: old positions looked current

An independent test of the 0.4.0 console in Chromium found these.

| Id | How it showed | Cause and fix |
| --- | --- | --- |
| UI9 | A measurement kept a position of the playback, or froze at a merge. | It kept the values of an end that the scene lacked. Such an end now has no position, and an alias resolves to its primary. |
| UI10 | A reused id had the earlier object's trail. | The trail was cut only at a drop that the post had recorded. It now also starts after the track's `dropped_at`. |
| UI11 | A trail was solid across gaps, stayed short after one failure, and crossed the world. | Points had no times. The line now breaks at `after_gap`, after more than the track's validity, and at the edge of the world. A failure is shown and repeated. |
| UI12 | A playback did not say what it lacked, called a picture empty while it loaded, gave up after a failure, and was not in the URL. | It says that unsaved contacts and alerts are not recorded, repeats a load, and has `at` in the URL. |

The history did not record a post's state. The first fix named only the outages that the tab had seen, which left a later console
without them. A post now keeps its last 4,096 outages in a file beside the history, whose format stays as it is.

The tests are in `trails`, `playback`, `radio` and `unsaved-alerts` of `console/test/browser`. The times of the trail points take 96 bytes
per track.

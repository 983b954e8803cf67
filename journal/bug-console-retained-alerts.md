# UI1, UI13: an unsaved emergency was lost, or stayed after its cancellation

An independent test of the 0.4.0 console in Chromium found both. After a restart of a cut-off post, the next position removed the emergency
that the console had kept (UI1). A console that had moved away kept an emergency that its device had cancelled (UI13).

The console kept a lost post's contact as a whole. Any later contact replaced it, and nothing could end it. A saved drop
also ended it, although the dropping operator had never seen the alert.

Each kept alert now names its post and outlasts other contacts. It ends when the saved track shows it, when this console's
operator drops it, or when its post says that it no longer has it. `RetainedAlertCheck` asks that post every 2 s.

| Option | Result |
| --- | --- |
| End it once the cluster reaches its post again | An alert that the API refused is never saved, and would vanish. |
| Trust the post's answer always | A post that returns without its disk lacks the alert too. |
| Trust it only within one process (chosen) | The status has `process_started_at`. After a restart the alert stays, marked as possibly cancelled. |

A restart that loses the alert and a restart followed by a cancellation give the same answer, unless the console asks in
between. That is why the alert is marked. It stays unchanged while the console cannot reach its post.

The tests are `console/test/browser/unsaved-alerts.test.ts` and the unit tests of `local-layer`. The check costs two or three
small requests every 2 s, and only while an alert is kept.

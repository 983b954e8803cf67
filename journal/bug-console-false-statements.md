# UI14, UI15, UI17 to UI21: false or missing statements of the console

An independent test of the 0.4.0 console in Chromium found these.

| Id | How it showed | Cause and fix |
| --- | --- | --- |
| UI14 | A track that was merged into a filtered one was called dropped. | The binary drop record does not name a primary, so the console asks the post before it says "Dropped". An import that is no longer shared is dated by its removal. |
| UI15 | A conflict named only the dissenter, and an amendment hid it. | The API had only `conflicts`. Its `claims` now name the other side, and what an amendment outranks, also a federate's. |
| UI17 | A merged track's other label was not found, nor O'NEIL_2 by "oneil". | The search keys now include disputed values, and ignore apostrophes and underscores. |
| UI18 | The outbox promised to send a report that was too old, and called one waiting that another post had saved. | The console compares each entry with the expiry time and with its own picture. |
| UI19 | U+202E in a label reversed a grid reference. | Text loses its direction controls where it enters the page or the map. |
| UI20 | In a low window, banners, cards and buttons left no room for a track's facts. | There the panels have the full height, and cards and buttons give way. |
| UI21 | Eight small faults of the playback, the banners and the dialogs | Each had its own cause, and a change of a few lines. |

Showing the outranked values as `conflicts` was rejected, because an amendment is how an operator settles a conflict for every client.

The tests are in `action-targets`, `track-fields`, `outbox`, `playback` and `unsaved-alerts` of `console/test/browser`, and in
`TrackFieldsApiTest`. Only a track with a conflict gets the bytes of `claims`. "Dropped" appears up to a second later.

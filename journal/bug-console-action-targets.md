# UI2 to UI8: an action reached another track than the chosen one

An independent test of the 0.4.0 console in Chromium found these. They share one cause: a control read its target from the newest scene, which
can change between the operator's look and her click.

| Id | How it showed | Fix |
| --- | --- | --- |
| UI2 | A double click cancelled two voice reports, or separated two aliases. | A button whose target changes takes no input for a second (`setButtonTarget`). The action cards had the same fault. |
| UI3 | A merge emptied the amendment form and took its focus. Escape during a composition discarded the voice form. | The form keeps its values and its focus when it follows a merge, and says so. Keys of a composition are no shortcuts. |
| UI4 | The drop dialog did not name the emergency that it ended. | The dialog follows the track and names its alerts. A new alert blocks its button for a second. |
| UI5 | The merge form took every change of the selection as a target. | Only the operator's own choice of a row or symbol fills it. |
| UI6 | An open drop dialog dropped the track that its id had been merged into. | A merge of the chosen track, on either side, disables the dialog. |
| UI7 | A click during a playback was resolved in the next frame's table, and a held list changed. | A playback has one table and one list, in which an id keeps its slot. |
| UI8 | A jet and a frigate 200 km apart merged in one click. | The console reads both tracks first, and asks if their positions, affiliations, domains or addresses contradict. Separate says what both tracks keep. |

Ignoring only the second click of a double click was rejected for UI2, because another officer's entry moves the rows too.
Sending ids with every frame was rejected for UI7, because it would copy 60,000 strings ten times a second.

The tests are in `action-targets`, `merges`, `outbox` and `playback` of `console/test/browser`. A merge now takes two reads
first, and a separation one more click.

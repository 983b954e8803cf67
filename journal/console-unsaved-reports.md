# Console: reports that are not saved yet

An officer's sighting could be lost or misdated (B19 to B22), and several displays misled her (B24 to B27). An independent
test of 0.3.0 found them in a browser. No option below was timed; each was judged by the histories that it gets wrong.

## Cancelling a voice report

Cancel closed the form, and the waiting report was then saved.

| Option | Result |
| --- | --- |
| Abort the request | The post may already have forwarded it. |
| Repeat the report until it is saved, then drop it | A cancelled hostile appears at every post, possibly minutes later. |
| Drop it at once | The drop can overtake the report, and is refused because the id does not exist. |
| Drop it after its attempt ends, and let a drop of an unknown `manual/` id leave a tombstone (chosen) | The tombstone also supersedes a copy that waits at a paused post or in another outbox. |

Nothing undoes a new position of a saved track, because an older observation is superseded. That form says "already sent".

## The outbox

The post holds the report on disk. The console also keeps its own queued operations in session storage, and sends them
again after a move: the first post can be destroyed, and a repetition with the same key and times is harmless. Sending them
every 5 s was rejected, because that would undo another officer's cancellation. One case remains: a console that has missed
such a cancellation and then moves submits the report again. That errs toward showing a sighting.

## One symbol per id

A contact has its own slot in the worker's table, and hides the saved track's. Writing it over the saved slot was rejected,
because the rules that stop a track from going back compare with that slot. The first guess, to hide every contact that has
a saved track, makes a symbol step back when the link returns. Showing the whole contact hides an amendment that its post
lacks. The symbol therefore takes the later position, and the saved identity unless the post has joined it already.

When a stream closes, its contacts are kept and marked with their post. They end when a saved state covers them, when the
officer drops them, or five minutes after they become stale.

## Search under a filter

The post filters the stream, so the console cannot know whether `VIPER1` exists while it lists `VIPER10`. The API has no
search by label, and the whole picture is too large to fetch over a radio. `Enter` therefore opens only an exact match while
the list is restricted or loading, and the list says why.

## Range and bearing

A sphere is up to 0.5% off, which is 100 m at 20 km. Two Maven artifacts of GeographicLib's JavaScript did not resolve, so
the console has Vincenty's method. It gives no result for nearly antipodal points.

## Cost

Processor time of `buildScene` in Node.js for 60,000 tracks, in milliseconds, as the mean of 100 scenes. The three runs
alternated, at a load average of about 50. The console builds ten scenes a second. No browser was timed.

| View | 0.3.0 | Now |
| --- | --- | --- |
| All tracks | 6.0, 5.0, 4.9 | 5.7, 8.5, 5.4 |
| Zoomed in, with labels | 6.1, 6.2, 7.9 | 7.8, 12.2, 7.6 |
| The first scene that is sorted by name | 59, 58, 77 | 219, 328, 217 |
| 10,000 unsaved tracks, each reported once a second | | 36, 32, 28 |

The first sort computes each track's search and sort keys, which are then kept.

## Tests whose expected result changed

| Test | Change and reason |
| --- | --- |
| `outages`: "after an outage a saved track replaces a newer contact" | The banner no longer starts at the sighting (B26). `faults` asserts the opposite. |
| `outages`: "cancelling a refused voice report" | The form closes once the outbox has the report. `outbox` covers both Cancel and Drop. |
| `operator`: "alerts have a banner" | A dropped alert is said to have ended (B24). |
| `faults`: "with no post answering", and `panels` | The stored picture needs no click. |
| `scene`: "labels that would overlap" | A label can be on either side, so the test has three tracks. |
| `scene`: "a local contact ... gives way to the saved track" | An older saved position no longer replaces the contact. See `local-layer`. |
| `scene`: "a withdrawn alert has no banner" | Deleted. A track now lists only its active alerts, and a stale mark is separate from them. |
| `scene`: "tells a dropped track from an expired" | The drop record states an expiry, so the console no longer infers it from the age. |
| `network`: "a partitioned post marks its picture" | The mark reads UNSAVED instead of LOCAL, since known tracks have it too. |

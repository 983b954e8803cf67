# TAK clients: identity, echoes and alerts

An independent check found that TAK data was altered or lost. These decisions rest on the public sources of ATAK-CIV and TAK Server,
and on tests with node-tak. No ATAK device was run, and nothing here was timed.

| Fact | Source |
| --- | --- |
| Any event overwrites the type and position of the marker with its uid | ATAK `MarkerImporter` |
| Exactly the type `a-u-X` is discarded. Alerts and evacuation markers never turn stale | ATAK `CotMapAdapter` |
| A course above 3600 is unknown, but any speed is real. A missing speed reads as 0 | ATAK `TrackDetailHandler` |
| An emergency is sent once, valid for 10 s. Its cancellation has the same uid | ATAK `EmergencyManager` |
| The warning needs both `emergency` and `link`; `emergency cancel="true"` ends it | ATAK `EmergencyAlertReceiver` |
| The server repeats an emergency every 3 s until it is cancelled | TAK Server's `repeater` configuration |
| The server's own `t-x-d-d` has no `__forcedelete`, so it only marks a marker stale | TAK Server `makeDeleteMessage`, ATAK `CotDeleteImporter` |
| `ce`, `eSpeed` and `eCourse` are one standard deviation | MITRE's event and track schemas |

## Who is an author

| Option | Outcome |
| --- | --- |
| The track's replicated source equals the certificate | Works at every post. But devices that share a certificate would never see each other's alerts, and the source of a type is not that of the position, so an author would miss another's move. Used only to avoid a forced delete |
| One encoder per connection | Encodes each update once per client instead of once. Rejected for a hook that withholds single updates |
| Each connection's last report of each track, compared with the state | Chosen. It fails towards an echo: after a move to another post, a client gets its markers once |

## Who is a source

A port changes at each reconnection, so a sensor would contradict itself. A host alone merges two programs on one machine. So a host's
concurrent sockets get suffixes. The first design numbered them per host. With one connection per event, 90 of 100 tracks then kept
`hostile` after their sender said `friend`: a closed connection was noticed only after the next had been read. Now a socket is read to
its end in one pass, and suffixes count per track, so that unrelated connections cannot rename a sensor.

Two programs that connect in turn cannot be told from one
that reconnects. The harmful case of that, `unknown` erasing `hostile`, is prevented separately. A sender that reconnects while its old
connection is half open, or a UDP sender that restarts on another port within 60 s, is a new source; its changes are conflicts until the owner finds the old source silent.

## Alerts

An alert is a track, so it is saved, replicated and sent to late clients like any other. Repeating it as TAK Server does would give an old
position new times; it gets a validity of a day instead. A cancellation is a withdrawal that does not drop, and the owner turns that into a
drop only for an alert. As a plain drop, it would either be forbidden to a sensor or let one drop any track.

For `a-u-X`, the types `a-u` and `a-u-Z` would not claim a dimension, but we could not confirm that ATAK has a symbol for them.

`node-tak` does not escape `&` in a callsign, so a post counts such an event as `invalid`.

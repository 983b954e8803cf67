# Rolling upgrades

Each release up to 0.3.0 changed the protocol, so 24 mobile posts had to stop at once. The cause was the encoding: 94
hand-written `writeTo` methods without lengths or tags, and a handshake that accepted one version number.

## Tagged fields

| Option | Result |
| --- | --- |
| `.proto` files and generated classes | Not built. Each message would exist three times: as a schema, as a Java record, and as a mapping between them. |
| CBOR with Jackson | Not built. Field names are the tags, which a radio cannot afford. |
| The wire format of Protocol Buffers, with the schema taken from the Java record | Chosen. A message needs no encoding code. `RecordCodec` first wrote through the library's coded streams, and [now does not](write-path.md#formats). |

A field's number is its component's position, so a released record may only grow at its end. `RecordFormatTest` compares each encoded
record, enumeration and union with their list at the release. Defaults are not written. A decided value with a new, unset
field therefore has the same bytes in both builds, which the digests of decisions depend on. A build does not retain a field that it
does not know, so a new field of a decided value may be set only after `finalize-upgrade`. Lists are packed without a tag per
element, and sorted numbers keep their Rice codes.

Formats that carry every update stay hand-coded: the track codec, log entries, report batches, and the link layer's datagrams. They
can change only with the cluster version.

The cost was measured for the first half of the conversion, which covers announcements, beacons and the picture channel's messages.
It is one deterministic run each of `lab simulate-scenario scenarios/brigade.toml --scale 0.1`, at `75049d17` and its parent.

| Worst post, at 2,000 reports/s | Before | After |
| --- | --- | --- |
| Radio, wire bits per update | 35.25 | 35.33 |
| Radio, submit-to-shown p99, ms | 1,364 | 1,364 |
| Satellite, wire bits per update | 354.9 | 387.2 |

A radio pays about 160 bit/s. The satellite's 65 kbit/s were not traced. Candidates are the tags of `LogMessage.Forward` and
`MirrorMessage.Copy`, which carry updates, and another choice of relays. The consensus and ownership messages were converted together
with changes of the protocol, so their cost was not measured alone.

## Which version a handshake states

The first idea was to state the build's newest version, and to connect builds that differ by at most 1. An old build would then
connect to a finalized cluster, and could decode new formats until it had learned the roster. Refusing it at the new posts leaves its
operator without an explanation.

A handshake packet therefore states the sender's cluster version, and a post accepts what its build implements. A new build that
missed the finalization connects and learns it. An old one raises `protocol_mismatch`. A jammed post keeps its traffic keys and needs
no handshake when it returns, so the finalization discards the keys of each peer whose profile lacks the new version. Discarding all
keys would stop every link for a round trip, which looks like a failure.

## The check

`lab/rolling-upgrade/check` builds a next version from a patch, and runs `scenarios/rolling-upgrade.toml`. The patch appends a field to
a message and to a stored record, and adds an owner's rule. A probe shows that six upgraded posts still apply the old rule, and that the
new one applies after the finalization. `--without`, and an old build's refusal to start after the finalization, have no test on real processes.

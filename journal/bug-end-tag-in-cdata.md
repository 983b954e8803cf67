# An end tag in a CDATA section ended a CoT event (fixed)

**Found by** the developers.

**How it showed.** An event with `</event>` in a CDATA section or a comment was split there, and its parts counted as invalid.
If the section quoted a whole event, that one was read as real.

**Cause.** The framer split a stream at each `</event>`.

**Tried and undone.** The framer skipped end tags in an open section, without a time limit. An event that was cut off inside
its section then held back all later events of the stream, which can be alerts.

**Fix.** `CotFramer` and `CotDecoder` share `MarkupScanner`, which skips CDATA sections, comments and processing instructions.
If a section holds an end tag and stays open for 1 s, to the end of the stream or for 64 KiB, its event counts as invalid and the
later ones are released. The plan was to frame with Aalto's non-blocking parser. That was not built: a parser stops at a stream's first
malformed byte, so resynchronizing would still need this scanner, and each event would be parsed twice.

**What cannot be decided.** A cut-off section that a later event's own `]]>` closes within that second is a well-formed event, and
is read as one.

**Test.** `FramerTest`. It replaces `MessageFramerTest`, whose `eventThatIsCutOffInItsCdataDoesNotDelayLaterEvents` required no
delay at all, and now requires one of 1 s.

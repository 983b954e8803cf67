# An end tag in a CDATA section ends a CoT event (open)

**Found by** the developers.

**How it shows.** An event with `</event>` in a CDATA section or a comment is split there, and its parts count as invalid.
If the section quotes a whole event, that one is read as real. Text that is escaped as `&lt;/event&gt;` is not affected.

**Cause.** `MessageFramer` splits a stream at each `</event>` without parsing it.

**Tried and undone.** The framer skipped end tags in an open CDATA section. That kept the event whole, but an event that is
cut off inside its section then held back all later events of the stream. They would wait for a `]]>` or the stream's
end, and be discarded at the limit of 64 KiB. The two inputs are equal up to the quoted end tag, so the framer cannot tell
them apart without delaying events, which can be alerts.

**Test.** `MessageFramerTest.endTagInCdataDoesNotEndAnEvent` is expected to fail. Its
`eventThatIsCutOffInItsCdataDoesNotDelayLaterEvents` is the case that the attempt broke.

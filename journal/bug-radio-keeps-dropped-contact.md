# A radio kept the contact of a track that was dropped elsewhere (the rest of N44)

**Found by** a unit test of the fix of N44.

**How it showed.** A track was saved and dropped while a radio was cut off, and the radio never learned of the drop. Its
local contact with that id stayed until it expired or was dropped there.

**Cause.** A relay omitted the tombstone of a track that it had never sent to the radio.

**Fix.** It sends those of drops and of alerts from after the radio's position. It still omits expiries, bursts and the
tombstones of `drop-source`, which can be far more than the picture. A change of filters does not send them again.

**Test.** `UnknownTrackDropTest`. Its drop had no origin, as only an expiry does, so it now has both kinds.

**Cost.** One state per such drop in a catch-up.

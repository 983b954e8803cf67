# The map showed wrong values or no tracks (N55)

**Found by** the independent test of the console.

**How it showed.** The cursor's reference was 12 km wrong under Follow, Area in view hid every track, and a lost WebGL
context showed an empty map as live. MGRS was rounded, stale symbols lost their domain, and a dropped track read "Hidden
by the filter".

**Cause.** The reference was computed only when the pointer moved, the width of the world was compared exactly, and
nothing checked the context. The MGRS library rounds, the slash replaced the domain's mark, and a stream omits drops
outside its filter.

**Fix.** The reference follows the camera. The comparison has a tolerance, and an area at the map's edge reaches the
pole. A lost context has a banner and a state. The library gets a point 0.5 m to grid west and south. Stale symbols keep
their mark, and the console asks the post for a selected track that is filtered out. A track beyond 85° has a note.

**Test.** `console/test/browser/display.test.ts`.

**Cost.** One more request a second while the filter hides the selected track.

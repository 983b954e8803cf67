# The Java client hid a live track after its own saved drop (NC1)

**Found by** an independent test of the clients.

**How it showed.** A drop was saved, but another sensor's later emergency kept the track live. The client's reads and new
streams omitted the track until its next version.

**Cause.** `ReadHistory` took every saved drop for a tombstone, and accepted only a higher version. The result had the
version of the live state.

**Fix.** A live state at the result's version or above ends the client's own drop, if it is of the result's epoch. Only a
later epoch can have lost a saved drop, so the rule of `Drop.precedesTrack` still applies there.

**Test.** `ReadFailoverTest.trackThatOutlivesAnOwn*`, and `ClientConvergenceIT`.

**Cost.** None.

**The rest.** At a post that had yet to receive the drop's version, the client still omitted the track. The result and the older state were
the same whether the drop had ended the track or not, and showing that state would revive every dropped track at a lagging post. The owner now
states it: a saved drop that leaves its track live has `position_applied: false`, and the client does not record it. A new flag was rejected,
because this one already travels between posts and is stored with an idempotency key, so no byte changes. A TAK client whose deletion has
such a result also gets the track again. With an owner of 0.4.0, only the first fix applies.
`AlertEndingsTest.resultOfADropStatesWhetherItsTrackIsLive` and `ReadFailoverTest.trackThatOutlivesAnOwnDropIsShownByAPostThatLacksTheDrop`
show it. The second test's result has gained the member.

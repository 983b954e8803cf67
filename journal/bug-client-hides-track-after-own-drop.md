# The Java client hid a live track after its own saved drop (NC1)

**Found by** an independent test of the clients.

**How it showed.** A drop was saved, but another sensor's later emergency kept the track live. The client's reads and new
streams omitted the track until its next version.

**Cause.** `ReadHistory` took every saved drop for a tombstone, and accepted only a higher version. The result had the
version of the live state.

**Fix.** A live state at the result's version or above ends the client's own drop, if it is of the result's epoch. Only a
later epoch can have lost a saved drop, so the rule of `Drop.precedesTrack` still applies there. A flag in the result
would be exact, but needs other bytes between posts.

**Test.** `ReadFailoverTest.trackThatOutlivesAnOwn*`, and `ClientConvergenceIT`.

**Cost.** None.

**Open.** At a post that has yet to receive the drop's version, the client still omits the track. The result and the older state are the
same whether the drop has ended the track or not, and showing that state would revive every dropped track at a lagging post. A fix needs
the flag in the result. `ReadFailoverTest.trackThatOutlivesAnOwnDropIsShownByAPostThatLacksTheDrop` is expected to fail.

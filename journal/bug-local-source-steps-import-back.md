# A track steps back when a lagging local source replaces a federate (open)

**Found by** a review of the changed checks.

**How it shows.** A federate's sensor sees an object 800 m ahead of a local one. The federate moves the track, and the local sensor begins to report it. After half the stale time, the track steps back to the local position.

**Cause.** Between other sources, [the track waits](bug-source-change-steps-back.md) until the lagging one has passed it. A local source that replaces a federate is exempt from that longer wait.

**What was tried.** The wait at first applied here too, and five of the first ten federated seeds then failed: a later local report was `superseded`, which the simulator permits only for a coarse one.
By the code, the federate also moves the track again after each short wait, so the local source would never pass it, and its cluster would have no position of its own to export.
A fix must hold the federate back for as long as the local source waits, and needs new runs of the federated scenarios, whose latency counts the reports that wait.

**Test.** `SeveralSensorsTest.trackWaitsForALaggingLocalSourceBehindAFederate`, which is expected to fail.

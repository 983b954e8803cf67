# A planned move to a radio stopped its shard, and could repeat without end

N60 and K53. Found by the independent tests of the operator's tools, of outages and of the core.

**How it showed.** With two satellite posts, a radio and 60,000 tracks, a drain stopped all saving for 16 s. The return of 8,000 home
tracks to a radio stopped them for 5 to 11 s. With 20,000, the return never ended: each shard stopped for 10 s, again and again.

**Cause.** A radio does not follow the logs, so it needs the whole shard. The owner stopped, or gave up its standby, before it sent
that. After 10 s a stopped owner takes a new epoch, which discards the transfer, and the plan then had the same move again.

**Fix.** `PrecopySender` copies the shard while the present pair keeps saving, one shard at a time and at half of the link's rate (80%
in a drain). Further rounds send the changes, until at most about a second of them remains. Only then does the move start, and it sends
only that rest. A receiver that lacks exactly the named round rejects it and gets the whole shard. A successor whose planned standby
needs a precopy first keeps the previous owner as its standby, [where that is safe](bug-interim-standby-weakens-pair.md).
Votes, seals and the installation on disk are unchanged.

**What failed.** The first version named the round in a message of its own. The next chunk then looked like the start of a whole
shard, and the handoff still timed out. The name and the first chunk are now one part.

**Test.** `PlannedMoveTest`. The longest simulated stall fell from 7.1 to 0.9 s with 8,000 home tracks, from 11.0 to 1.1 s with 24,000,
and from 20.1 to 1.1 s in a drain of 20,000 tracks.

**Cost.** Two new messages. A drain that needs a radio as the standby now lasts as long as the copy, where it used to end early and
leave the shards stopped. A post that is stopped sooner, as after `shutdown_drain_seconds`, counts as lost for its remaining shards.

**Not covered.** The loss of a post gives no time for a precopy ([details](bug-radio-standby-after-loss.md)). In a handoff between two
radios whose new standby is a radio too, that standby still gets the whole shard while it is stopped. That case was not measured.

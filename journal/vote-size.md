# The size of a vote

**Problem.** When every satellite link fails, two radios run about 40 votes each. A trace of one of them, simulated at a twentieth of the load, showed 130 kB of proposals
in 12 s, on a link that has 17 kB/s beside its headers. A request took 105 bytes: two ballots of 15, the grant of 36, and the previous grant of 43. Each answer
repeated 65 of those. Most of all that are incarnation numbers that the voter knows.

| Option | Bytes of an accept request; its answer | Verdict |
| --- | --- | --- |
| A table of incarnations in each message | About 17; 4 | Not built. A single vote gains little. |
| Deflate on each session's control channel | About 25; 12 (estimated) | Not built. It needs a state per session on both ends, and 256 kB of native memory per peer. |
| The changes from the previous grant, which the voter must hold anyway; an answer that only names the request | 20; 8 | Chosen |
| Ask only a quorum first | No change | Not built. With 12 of 13 running voters needed, there is no one to omit. |

A request is brief only on a path with a radio, at its first transmission, and if the previous grant is 3 s old. Otherwise the voter could lack that grant, and would
cost a retry. The proposer decodes each brief request itself, and sends the whole one unless the bytes are equal. Paxos and the stored records are unchanged.

## Gains

All figures are simulated, from single runs.

| | Before | After |
| --- | --- | --- |
| Takeover among 24 radios (`DegradedLinksTest`) | 5.08 s | Under 5 s |
| `radio-brigade` with seed 2, a partition of 14 s and its end: stalls over 5 s | 3, of up to 6.3 s | None that the checker counts; the longest is 5.4 s |

Both rows include the other changes of that day to [groups](replica-groups.md#a-candidate-that-notifies-the-followers).

**Not built.** Decisions could use the same encoding. They are now 4 kB/s of that radio's 32, and a post that lacked the previous grant would have to ask for it.

## Who runs a vote among radios

A fast owner left the removal of a jammed radio to another radio, although that held no ballot either. That added two hops. Where neither holds one, the owner now runs
the vote. `radiosAreJammedInAClusterOfMostlyRadios` stalls for 3.9 to 4.3 s with six seeds, against 4.2 to 5.0 s.

**Undone.** A radio that prepares as soon as a partner is overdue: 4.5 to 5.6 s, because the jammed radios do so too.

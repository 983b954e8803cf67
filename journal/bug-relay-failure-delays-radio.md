# A relay that only sent froze its radio's picture

N63, K63 and K59. Found by the project's own fault tests and by an independent check of a record.

**How it showed.** A relay that sent but received nothing froze the radio's picture for 5 to 8 s.

**Cause.** The backup continued the stream only if the radio and the backup both missed the relay. A relay that was still heard had
to be suspected first, and was left only after a further `REPLACEMENT_DELAY_MILLIS`.

**Fix.** A post that receives nothing at all tells each peer so as soon as that peer is overdue. The radio and the backup treat this
report like silence. Both must still agree, so one cut path changes no relay sooner than before.

**Test.** `LagLimitTest.relayOnlySends`. The lag was 6.0 to 6.1 s, and is now 1.2 to 1.3 s with six seeds, as after a crash of the relay.

**Limit.** A failover still stops the frames for about 0.85 s, and a link that is already full drains that backlog slowly. That is
part of [the lag of a full radio link](bug-busy-radio-lags.md).

**That fix was incomplete.** N63's script still showed 2.7 s on real posts, and a traced run 6.4 s. The simulated test had equal links
and a settled cluster, in which every relay is also its radio's standby. The script's first fault comes before that move. Three more causes
are now fixed.

- A relay that is no partner of its radio does not monitor it, so the radio was never overdue there. The report waited for the whole
  timeout, and came after 2.3 s. It now follows the interest of either side.
- The relay kept sending idle frames. One that reached the radio after its request put the radio ahead of the backup's answer, and the
  stream had to start again. It now sends no frame while it reports that it receives nothing.
- A follower that was 3 s behind did not subscribe at the proposed standby. A replacement over geostationary links takes longer than
  that, so the new standby's first updates waited for the grant and a round trip. It may now be 7 s behind.

**Tests.** `OneWayRelayTest` measured 2.8 s without these changes, and 6.7 s with only the first. It passes with the first two.
`LogReplicationTest.followersWaitAtTheProposedStandbyAlsoAfterASlowVote` shows the third. N63's script passes on real posts (1,621 ms
in one run).

**Wrong guesses.** A lost request or answer adds only 0.35 s, because a repair restores it. These changes were held back with
[another one](bug-cut-path-delays-picture.md), because two tests of the 5 s failed with all of them. Both pass without that one.

**A fourth cause** left one of three seeds of `OneWayRelayTest` at 2.4 s. A relay that receives nothing subscribes to other posts, and a new
interest gave such a post another round trip before it was overdue. If that post was the backup, it got the report 0.95 s late. The report now also
follows the heartbeats that the peer's own interest promises. Eight seeds have 1.59 to 1.72 s. I first suspected the backup's pacer, but an urgent
first message gained only 0.06 s.

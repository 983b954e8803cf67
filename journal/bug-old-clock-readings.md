# N12: wrong clocks added up at a radio

- **Found by:** an independent test of the core.
- **Symptom:** Posts started one after another with a clock one hour ahead, and each was corrected within seconds. A
  radio's cluster time then jumped by an hour. It expired its 50 saved tracks and refused every report.
- **Cause:** `ClusterClock` took the median of the last reading of every reachable post, whatever its age. A radio hears
  most posts only when they start, which is when their clocks are most often wrong.
- **Fix:** A reading counts for 5 s. A radio, and any post that reads fewer than three clocks, takes the median cluster time of the neighbours that read more. A change of a second or more must last for 5 s before a post follows it, unless all clocks
  agree on it.
- **Also found:** With three posts, correcting one clock and falsifying the next at once made a wrong majority of
  readings until the next status arrived. An age limit does not prevent that; the wait before a step does.
- **Found later, by one of 2,000 simulator seeds:** Three successive wrong clocks of four kept such a majority for the whole 5 s, each reading
  replacing an expired one. The wait now starts again with each further clock that calls for the step. That alone still failed a scripted test,
  because a reading on its way outlived the wait, which is now 6.5 s.
- **Second attempt:** A radio first followed a single neighbour. In the simulator, that neighbour's monotonic clock stopped,
  which looked like 19 s of queueing delay and falsified the radio's time by as much.
- **Wrong guess:** The first test passed on the old code, because its load kept the radio in direct contact with every
  owner.
- **Tests:** `WrongClocksTest`. The simulator has a new phase, `SuccessiveWrongClocks`, which failed in 14 of the first
  400 seeds on the old code.
- **Cost:** A link's status, which is sent every 2 s, has two more fields. Cluster time follows a correction of most
  clocks 6.5 s later.

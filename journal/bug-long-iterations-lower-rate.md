# A post with long iterations takes its link for a radio

Found by the project's own test of 96 posts. The fix has a unit test, but was not run on those machines.

**How it showed.** A fast post with a quarter of its processor, and iterations of 0.4 to 2.3 s, measured 10 Mbit/s as a radio's rate and reset all sessions four times in 30 s.

**Probable cause.** The rate estimate ignored an interval only if it lasted 0.8 s or the host reported a receive backlog. A post that empties its socket in each long iteration reports none.

**Fix.** A step of 300 ms counts as a receive backlog.

**Test.** `ReceiveBacklogTest.risingDelayKeepsTheRateOfAPostThatPollsTwiceASecond`.

**Cost.** A post with such steps notices a real fall of its link only once they end.

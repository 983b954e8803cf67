# Does a power loss at several members lose a saved update?

**Question.** Promise 1 rests on each member's sync. A killed process keeps its page cache, so tests on one machine cannot show a missing
sync, and the simulator only models the disk. Only separate machines that really drop unsynced writes can answer it. Five posts and a client are enough.

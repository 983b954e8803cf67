# Where the time goes

**Question.** At full size, how far is a report's time from the least that the links allow, which stage takes the difference, and
why is the slowest post the slowest? A run with 24 posts needs 32 otherwise idle cores, and one with 96 or 240 needs separate machines.
`brigade` gives the table. `field` and the fault scenarios then show the traffic that the system handles badly.

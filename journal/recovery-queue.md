# Deciding what a returning post resubmits

Joining too little [loses saved statements](bug-recovery-loses-statements.md). Joining too much [revives what the owner has removed](bug-ancestor-states-return.md),
because limits, collections and the conversion of old formats take facts away. A post therefore has to know whether the new
generation continues its own states.

| Option | Why not, or why |
| --- | --- |
| Join every earlier state | It is right only if no fact is ever removed. |
| Compare version numbers | A generation keeps the counters, so two later positions make a lost emergency look like an ancestor. It is used only for the upgrade from formats 1 to 3. |
| Remember who answered the recovery's query | An absent post learns nothing, and cannot tell old images from a takeover that discarded its entries. |
| Use the floor of the collected ids | It also rises after the recovery, and would then discard a lost emergency. |
| **Record in the grant up to which index the generation began** | The comparison is exact, needs no clock, and reaches every post with the grant. |

A forced recovery records its owner's watermark, because a log's index can count unsaved entries. The founders of a restore ignore the
index: a restore also ends a split picture, in which one index has two meanings. A grant describes only the latest recovery, so a post
that has missed two joins all that it has. The owner's collected ids and cancellations are then the only protection.

The queue has its own record type. The picture's list of retained states would have needed no new format, but it is rewritten whole at each
change, and 0.4.0 would show the unsaved states of a log from it.

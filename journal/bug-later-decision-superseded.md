# A later decision was superseded by an earlier one (K15)

**Found by** the project's own records, and reproduced by the independent test of recorded histories.

**How it showed.** A plain amendment reached a post that had been paused since before an earlier amendment elsewhere. It
was answered `superseded`.

**Cause.** The post dates a plain request at its earliest possible arrival. It cannot tell whether the request came
before or after the other one: both orders leave the same bytes in its socket.

**Fix.** A request carries the length of that interval. If its effect depends on where in the interval it was made, the
owner refuses it as `ambiguous_order` and does not record its key, so that a repetition is a new decision. If the
refusal returns within the commit wait of 0.1 s, the post was not stalled, and it submits the request again at the end
of the interval. Saving the request in every case would let one that waited through a pause reverse later decisions.

**Test.** `RequestOrderTest.decisionThatMayBeTheLaterOneIsRefusedAndCanBeRepeated`. The original reproduction expects
the later value without a repetition, which no post can guarantee, so it still reports a failure.

**Cost.** A client that states no time must handle one more refusal.

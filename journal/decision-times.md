# Decision times

## Problem

The owner lets the later of two decisions win, so the ingress must say when a decision was made. A plain HTTP request does not say.
With 574c381 on three loopback posts: stop one with SIGSTOP, send it an amendment, amend at another post 50 ms later, and resume it
after 0.15 to 3 s. The earlier amendment won in 12 of 12 trials, on new and on open connections.

## Options

| Option | Result |
| --- | --- |
| Cluster time when the request is read | The failure above. |
| Detect pauses above a threshold, and date requests before them | Not built. It misses shorter pauses and a busy event loop. |
| The kernel's time of the last received data (`TCP_INFO`) | Not built. It needs a native transport for Linux, and gives the last segment's time, not the first. |
| One hybrid logical clock for the post | Not built. One time from the future would reduce every track to logical order until that time. |
| A watermark for each event loop | Chosen: 0 of 12 trials reversed. |

The watermark is the last moment at which the loop is known to have served every socket. It needs no notion of a pause. An idle loop
wakes every 20 ms, so a request is normally dated up to 20 ms early. Both clocks are read at that moment, so an error of cluster time
after a pause cannot reach a request that waited through it. A connection keeps an earlier bound while it may have unread data: from
the accept queue, after a full read cycle, and while pipelining suspends reading. A TLS client cannot send during a pause, so a
request that directly follows its handshake is moved back by the handshake's duration.

## What the operator saw

Raising every decision above the track's current amendment would bring the failure back, because the resumed post learns the later
amendment before it reads the request. So the picture records when each amendment entered it, and only one from before the
watermark counts. A client that sends `Trackpicture-Decided-After` needs none of this.

## Consecutive decisions at different posts

The second post may not show the first decision yet, and dates the second one early. The first post therefore holds its answer until
100 ms after the arrival bound, as Spanner's commit wait does. 150 amendments that rotated over three loaded posts were all saved
in order, at 96 ms each; 574c381 took 31 ms. A wait of 250 ms would cover longer garbage collections, but makes scripts eight times
slower than before. Clients that state their time do not wait.

A plain request can still lose to a decision that was made before it, if its post stalled across both. The post cannot tell this
from the failure above. The client gets `superseded`.

## Cluster time after a pause

`clock_skew_ms` in the 2 s after a pause, on loopback under load, with one run for each cell. All posts share one clock, so this is the error.

| Pause, s | 574c381 | Without queueing in the round trip | Also: readings after a pause only advance |
| --- | --- | --- | --- |
| 0.3 | -21 to -1 | -1 to 0 | -1 to 0 |
| 0.5 | -3 to -1 | -1 to 0 | -1 to 0 |
| 0.9 | -23 to 2 | -1 to 0 | -24 to -1 |
| 1.5 | -13 to 98 | 0 to 69 | -15 to -1 |
| 4 | -3 to 96 | -2 to 69 | -1 to 0 |

A pause inflated the smoothed round trip, half of which is added to each peer's clock. It also makes peers try an indirect path, which
resets the delay baselines, so that a delayed reading is not corrected. The remaining error is probably a round trip that was measured
just after such a reset; the commit wait covers it. The link tests' network showed at most 22 ms with the old code, so the
real processes were the better test.

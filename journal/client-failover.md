# How the Java client leaves a post

A paused post keeps its connections open. `feed` waited for its 8 s timeout and `watch` for 4 s, although the takeover
took 1 s.

| Option | Why not, or why |
| --- | --- |
| A shorter timeout | A correct answer takes up to 5 s during a takeover, so every client would move then |
| Send a slow request to a second post too | Doubles the load during a takeover, and turns refusals into `unknown` |
| Probe `/healthz` with a fixed timeout | Moves for ever on a slow link, and after a stall of the client |
| **Probe, and compare with another post** | The client moves only to a post that answered a later probe much sooner |

Three posts on loopback, on a loaded machine, with a grace of 350 ms (now 300):

| After the pause | Before | After |
| --- | --- | --- |
| `watch` has synced with the next post | 4.1 s | 1.5, 1.5, 1.5 s |
| Longest gap in the updates of `feed`, seen at a third post | 7.5 s | 1.3, 1.8, 1.8 s |

The first version still slept 200 ms before the retry at the new post. Through a proxy with a round trip of 1.0 to 1.6 s,
`feed` sent 339 requests without a move. A `watch` whose first URL was behind that proxy and whose second was local
moved before its first answer: without a measured round trip, that post cannot be told from a paused one within 2 s.

## A higher version with an older position

After `force-recover`, 214 of 600 tracks went back in a `watch` that had read the lost owner; now none does. Hiding
every such version, as a post does, would also hide an amendment until the sensor reports again, because a client
cannot resubmit the position. A version that changes more than the position is therefore shown with the held position,
and marked.

## Revoked posts

A check of the URL fails when the post moves, and blocks a successor at the same address, so the client checks the
certificate's name and stores only names. Pooled connections and resumed TLS sessions skip that check, so each revocation
replaces the HTTP client. Polling the status would cost a sensor's link a whole document each time; a response header tells
the client when to read it.

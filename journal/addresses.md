# Addresses, handshakes and versions

## Where addresses are kept

Problem: learned addresses lived in memory. After five posts had moved one at a time, a restart of all left each with five dead
addresses, and the URLs for clients never changed.

| Option | Verdict |
| --- | --- |
| Every move is a roster change | It needs a quorum, which is what wrong addresses take away. A post behind address translation does not know its address |
| Each post stores what it has observed | Chosen. It needs no agreement, because an address is only a hint until a packet from it authenticates |

`admin set-address` does both: it sets the local hint, and then tries the roster. Bundles have a separate `current_address`, so that
all copies of one roster version stay equal.

Taking a URL's host from the observed address alone would be wrong for a machine with two interfaces, whose packets can leave from
another address than the roster's. The post therefore states the roster host for as long as it has that address.

## Two posts that move at once

Four satellite posts and a radio on the reference links, 700 reports/s, three double moves per run, seeds 1 to 3, on a shared
machine. The figure is the maximum saved-to-shown time of a satellite post. The first two rows ran alternately; the later builds also
hold unrelated changes.

| Build | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| `574c381`: after 1.5 s of silence, one query a second for one post | 3.13 s | 4.08 s | 2.76 s |
| A third post that sees both move tells them | 2.15 s | 2.15 s | 1.94 s |
| It also tells them without waiting for its timer, and the link layer resends what was in flight | 1.59 s | 1.62 s | 1.72 s |

The last step first looked useless, since the link layer already resends after a silence. That applies only once the peer is suspected;
otherwise the loss shows in an acknowledgement, a round trip later.

The path is still down for 0.9 s, which exceeds a pair's shortest timeout, so shards that the two posts share often change owner.
Submit-to-shown then reached 3.9, 9.1 and 4.0 s, against 4.8 to 5.0 s at `574c381`. The run with 9.1 s had 11 refused reports, whose cause
was not found.

## Unauthenticated handshake packets

A response with the right reference and wrong contents destroyed the pending handshake, because the Noise library's state does not
survive a failed read. A bad initiation from the peer's address also used up the peer's rate limit.

Rebuilding the state from its ephemeral key would have cured the first fault at two key agreements per packet, and needed more rate
limits. A tag under the static Diffie-Hellman secret cures both, and replaced the back-off for forged packets.

## Another protocol version

A running post of `574c381` never states its version to an upgraded peer: it keeps sending under its old key and drops the new
initiations. It does answer an undecryptable packet with an initiation, so every eighth unanswered initiation is followed by one.
The answer is authenticated under its own version before it raises the alarm.

Trying the upgrade on that release's data found that every checkpoint was moved aside as corrupt: the frames' magic number had
followed the directory's format version. The migration's test had no frames that the release wrote.

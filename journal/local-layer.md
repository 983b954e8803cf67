# The local layer and the outbox

**Problem.** A cut-off post refuses reports, as promise 5 requires. It showed unsaved reports only for ids that its picture lacked, so
an aircraft froze on the console of the post whose radar saw it, an emergency on a known track appeared nowhere, and TAK clients of one
post did not see each other. A refused voice report was never shared, and a restart lost it. The contacts had their own rules for
merging, deletions, corrections and alerts, which differed from the owner's: a track that was amended to hostile and dropped returned as neutral.

## One join

`LocalContacts` passes each unsaved request through the owner's admission (`LocalAdmission`), and joins its facts. A contact is the view of
those facts and the saved ones. What remains specific to it is in `UnsavedFacts`:

- An unsaved drop applies only to an id without a saved track, and an unsaved cancellation never ends a saved alert. A refused API request
  is never applied, so either would hide something that every other post shows.
- A contact ends when the saved position is as late. Comparing the positions themselves fails, because an owner rounds them.
- A known contact outlasts its staleness during an outage. Otherwise its symbol would return to a position from before the outage.
- It is detached 10 s after the post is current in its shard. At once, the symbol would step back until the feed's retry is saved.
- A connected post that refuses a known id's position as `overloaded` keeps no contact, because that work would add to the overload.

Contacts are messages of the existing stream. A separate request, as the console polled before, cannot order a contact's end after the
saved update that covers it.

## The exchange

A post without a quorum sends the facts that it admitted itself to each reachable peer, from a queue of ids per peer. A queue in the order of
the last change was rejected by reasoning: on a full link, an id that changes often would move to the end before its turn. Connected
posts send nothing, so that a takeover's refusals and a returning post's contacts cost no link anything. A shard that has stopped on the majority's side
therefore shows its unsaved reports only at their own post.

Two satellite posts and two radios of nine real posts were partitioned for 30 s, while one of them got 800 reports/s of 800 known tracks:

| Exchange | Submit to shown at a radio: p50, maximum | At the other satellite post | An emergency at a radio |
| --- | --- | --- | --- |
| Plain, half of the radio's link divided by three senders | 0.9 s, 7.5 s | 0.4 s, 1.3 s | 1.0 s |
| Deflated batches, half of the radio's link | 0.4 s, 0.6 s | 0.5 s, 0.6 s | 0.5 s |

Each is one run, and the two changes were not measured apart. In the first run, a pair inside the group still saved about half of the reports. No stream or
TAK client stepped back in either, and no contact remained 25 s after the heal. The first contacts appeared 2 s after the cut, and 4.4 s
after it at the radios, because the posts must first notice the outage. The track codec would need far fewer bits, but has no facts.

With 6,000 reports/s at a group of three, half of which its own pair still saved, the maximum was 1.0 s at the post, 1.7 s at the other
satellite post and 2.7 s at the radio. The post's live heap grew by 12 MB for 2,970 contacts and three TAK clients. A satellite post and a radio that
were cut off for 10 minutes at 300 reports/s showed them within 0.24 s and 0.6 s, and had no contact left 4 s after the heal. Each is one run.

An independent test cut off 20 of 24 real posts for 10 minutes, eight alone and the rest in groups of four, with 86,475 reports. No refused
report was applied, the outboxes survived kills, and all posts converged in 16.5 s. A post alone showed its reports within 119 ms. In a group, 5% took
2.0 to 2.4 s, because an owner without a standby answers after 1.1 to 1.8 s, and a report in flight at the cut took 4.5 s. A contact
now begins when its post is cut off from a member of the shard, and not with the result. Doing so at every submission was rejected: a site that still saves would
show each report as unsaved first, and share it twice.

## The outbox

The outbox is one file of checksummed JSON lines, which is replaced at each change. A file per entry would need two syncs for each entry of
an attempt. An entry is stored as `unknown` during each attempt, so that a cancellation is true after a crash too. A post that cannot write
therefore sends nothing, and a post that reaches no owner makes no attempt. The first version let a move replace an unsaved entry, which lost
the sighting's identity. An independent test found that, and a later entry now keeps what it omits.

## Tests whose expected results changed

| Test | Change |
| --- | --- |
| `LocalContactsApiTest.dropAtAnotherPostEndsTheContact` | Only a drop after the contact's report ends it, as at an owner. |
| `LocalContactsApiTest.alertOutlastsLaterPositionsUntilItsCancellation` | The cancellation ends the alert, and the device's positions stay. Its move of 65 km in 2 s is now implausible, so it moves 65 m. |
| `TrackDetailsApiTest.acceptHeaderSelectsTheFormat` | `text/html` alone gets 406. |
| `TrackApiTest`, `StreamApiTest`, `LocalContactsApiTest` | Exact texts gain `source` or `unsaved_since`. |
| `IgnoredInputApiTest` | Its unknown subprotocol is `v9`, since `v3` exists. |

The files of [feed retries](bug-retry-discards-identification.md), [a track's return](bug-older-entry-stays-hidden.md) and
[a TAK client's move](bug-tak-client-moves-to-cut-off-post.md) list theirs.

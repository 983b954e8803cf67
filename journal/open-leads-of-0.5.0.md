# Leads that remain after the fixes of 0.5.0

None has a test or a line in the README yet. A test saw each once, or it was read in the code.
[The restored checks](restored-checks.md) have their own file.

## Could lose data or give a wrong answer

- A record at `7bab56bf` had one radio update that its checker took for unsaved, one remaining contact that was not later than its track, and two differences from a model with an outdated rule. None is traced.
- After a saved `new_track` of a primary, a merge of its former alias was redirected, and merged the new object.
- A late `new_track` erases an amendment, and ends a merge, that were decided after its observation. A late SECRET one on a merged primary once left its label UNCLASSIFIED.
- A track that only an alert keeps live shows the label and the squawk that an earlier drop had ended.
- At the limit of events, the repetition of an evicted cancellation can mark a later alert as uncertain.
- `Removals.checkOrder` may refuse a `local` withdrawal when its post submits it later.
- Two records had a symbol that stepped back 14 to 20 s when the contact of a merged id ended after a partition. A probable cause is fixed, with unit tests only.
- A revoked credential's waiting alerts are saved without a mark, also those that a cut-off post accepted after the revocation. `RetryQueue.isRevokedRequest` discards one after any later removal.
- A sender that raises a real emergency and then calls itself simulated makes that emergency an exercise.
- A replay keeps a sensor's label, squawk or address that the original has lost, and drops `order_uncertain`. A CSV picture that is read back keeps only its most severe alert.
- A TAK client keeps a marking in its remarks that ended while it was away. `export` does not say that its post was cut off.
- `drop-source` does not count the drops that ended `unknown`, so it printed 39,000 for 48,000 tracks that were all gone.
- A caller of the raw API for `restore` or `force-roster` must name the exports to suspend.

## Could end a post

- `ReplicaAnswer` is one message. Above 256 MiB, which takes about 14,000 tracks with 32 sources of maximal texts in one shard, sending it throws.
- The sides of a partition can each spend all free capacity in its first 3 s, or after a restart. A cluster that restarts without its smallest post can outgrow that post's heap.
- A shard's copies during a transfer have no share of the heap.

## Time bounds

- With two fast posts and five radios at 220 reports/s and frequent decisions, the radios' median lag was 2.3 to 2.7 s without a fault. The majority said `cut_off` for a moment 4 s into a partition.
- With all satellites jammed at 5,000 reports/s, over half of the alerts and decisions were `unknown` for 12 s.
- `double-loss` once stalled for 7.3 s, for an unknown cause. A restore of 40,000 tracks saved nothing for 7.0 s on a busy machine.

## Not tested independently

- The changes to cluster time, votes, the heap's weights, suspended exports and gateways on radios, and the fixes that followed the last tests of merges and feeds.
- A record of requests at 24 posts, at 20,000 reports/s, or with an outage of ten minutes. The record's checker missed a planted second owner, which was not traced.
- `double-loss` and `mass-takeover` with three sensors per track and repeating alerts.

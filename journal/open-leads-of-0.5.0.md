# Weaker tests and remainders after the first fixes of 0.5.0

Two independent reviews compared every changed test with `cff2d20a`, by reading. The checks that they found weaker have been restored.

## Known remainders without a test

- An import that is merged at its origin has `unshared_by` and no `merged_into`.
- An outage can change which of several sensors moves a track. Under overload, a retry keeps only a track's last position and values.
- A restore of 40,000 tracks with two sensors saved no report for 36 s on an overloaded machine. The limit that followed was only simulated.
- One federated simulation on an uncommitted build showed a dropped import as live again, without its operator's drop. Its seed, 56409, passes on the
  commits before and after. The guess is a restatement from a gateway with an older picture.
- `ReplicaAnswer` is one message, whatever its size.
- Not tried: gateways that have relocated to radios, a forced roster that restores a wider export filter, and outbox entries in a restored backup.
- At `22a547a0`, `lab simulate --federation --seed 56409` shows a dropped import again. Both members of its shard at the exporter lost their disks, and the gateway that took over had never shown the drop. Whether the drop
  itself was lost there is not established.

# A track expired before its default validity ended (N58)

**Found by** the independent test of the console.

**How it showed.** With a short `expiry_seconds`, a land or sea track was dropped while it was still fresh.

**Cause.** `ClusterSettings.isExpired` considered only a stated validity.

**Fix.** A track also lives for its domain's default validity. The age at which a report is `too_old` is unchanged.

**Test.** `TrackLifetimeTest`. With a short expiry time, the simulator's reports now state it as their validity, so that
their tracks expire as often as before.

**Cost.** With `expiry_seconds` below 400, tracks without `valid_s` can stay longer.

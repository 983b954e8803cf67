# The merge after a forced recovery assumed one common history

**Found by** an independent test of [the previous fix](bug-merge-loses-alerts.md).

**How it showed.** After `force-recover` and the return of the pair, an emergency without a fix moved its track to 0° N
0° E, and the `hostile` of a track that began during the outage became `unknown`. The amendment of an expired track, a
stale mark and a validity were lost. A resent alert raised a cancelled emergency again. One sensor's `friend` replaced
another's `hostile` without a conflict.

**Cause.** Values from a track's creation have no time, so the other state counted as a descendant. The merge also
discarded expired states and results that added only times, and ignored sources. `MergedHistoriesTest` always had a
common start, and repeated no request.

**Fix.** Each of these cases is merged. A restored affiliation that contradicts another source becomes the track's
conflict.

**Test.** `SeparateHistoriesTest`.

**Cost.** An emergency without a fix gets the other history's coordinates with its own later `observed_at`, because that
time must not decrease. A coarse position can still replace a slightly older good one of the other history. That is
intended: each side has shown its position, so the older one would move a track back on the other side.

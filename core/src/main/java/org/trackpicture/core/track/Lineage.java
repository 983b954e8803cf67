package org.trackpicture.core.track;

/**
 * The times that an owner records about how a version came to be. Each is 0 if it does not apply.
 *
 * @param enteredAtMillis the decision time of the manual entry that set the position
 * @param revivedAtMillis the time of the request that last made the track live again
 * @param earlierExpiryMillis the latest expiry of the track's earlier versions, if that is later
 *     than this version's. An absent post can submit those again.
 * @param expiredAtMillis the cluster time of a tombstone's expiry, if that is reversible because
 *     the track's age can include an outage of all posts, which no monotonic clock spans
 */
public record Lineage(
    long enteredAtMillis, long revivedAtMillis, long earlierExpiryMillis, long expiredAtMillis) {
  public static final Lineage NONE = new Lineage(0, 0, 0, 0);

  public Lineage withEnteredAt(long timeMillis) {
    return timeMillis == enteredAtMillis
        ? this
        : new Lineage(timeMillis, revivedAtMillis, earlierExpiryMillis, expiredAtMillis);
  }

  public Lineage withRevivedAt(long timeMillis) {
    return new Lineage(enteredAtMillis, timeMillis, earlierExpiryMillis, expiredAtMillis);
  }
}

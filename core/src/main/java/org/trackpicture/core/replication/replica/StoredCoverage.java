package org.trackpicture.core.replication.replica;

/**
 * What the replica's records cover up to one point of the log.
 *
 * @param asOfMillis the cluster time up to which they hold every saved update, or 0 if unknown
 * @param coversShownPicture whether they hold every state that the post has shown, or a later one
 */
public record StoredCoverage(long asOfMillis, boolean coversShownPicture) {
  public static final StoredCoverage UNKNOWN = new StoredCoverage(0, false);
}

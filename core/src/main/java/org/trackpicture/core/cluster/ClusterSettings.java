package org.trackpicture.core.cluster;

import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

/**
 * Settings that are equal on every post.
 *
 * @param expiryMillis age at which the owner drops a track, and at which a report is too old,
 *     unless it states a longer validity
 * @param maxTracksPerShard size at which the owner refuses new tracks as overloaded
 * @param standbyCount the number of standbys that placement gives a shard, 1 or 2
 */
public record ClusterSettings(
    Precision precision,
    ShardMap shardMap,
    long expiryMillis,
    int maxTracksPerShard,
    int standbyCount) {
  public static final int DEFAULT_STANDBY_COUNT = 2;

  /** A stated validity keeps a track for at most 30 days. */
  public static final long MAX_VALIDITY_MILLIS = 30 * 86_400_000L;

  /** The permitted lead of a sensor's clock. A later report would freeze its track until then. */
  public static final long MAX_FUTURE_MILLIS = 5_000;

  public ClusterSettings(
      Precision precision, ShardMap shardMap, long expiryMillis, int maxTracksPerShard) {
    this(precision, shardMap, expiryMillis, maxTracksPerShard, DEFAULT_STANDBY_COUNT);
  }

  /** Returns whether {@code observation} is later even if its sensor's clock leads as permitted. */
  public boolean isObservedAfter(Observation observation, long clusterTimeMillis) {
    return observation.time() > precision.toTime(clusterTimeMillis + MAX_FUTURE_MILLIS);
  }

  /** Returns the age at which an observation with {@code quality} expires. */
  public long getLifetimeMillis(Quality quality) {
    return Math.max(expiryMillis, Math.min(quality.validitySeconds() * 1000L, MAX_VALIDITY_MILLIS));
  }

  /** Returns the age at which a track expires, which is at least its default validity. */
  public long getLifetimeMillis(Attributes attributes) {
    long validityMillis = attributes.getStaleAfterMillis();
    return Math.max(expiryMillis, Math.min(validityMillis, MAX_VALIDITY_MILLIS));
  }

  /** Returns how far a source's last report can be behind another's before its claims lapse. */
  public long getSupportTimeoutMillis() {
    return expiryMillis / 3;
  }

  public int getShardCount() {
    return shardMap.getShardCount();
  }

  /** Applies {@link ShardMap#checkShard} with this cluster's shard count. */
  public int checkShard(int shard) {
    return ShardMap.checkShard(shard, getShardCount());
  }

  public boolean isExpired(Observation observation, Quality quality, long clusterTimeMillis) {
    return observation.time() < precision.toTime(clusterTimeMillis - getLifetimeMillis(quality));
  }

  public boolean isExpired(TrackState state, long clusterTimeMillis) {
    return state.observation().time()
            < precision.toTime(clusterTimeMillis - getLifetimeMillis(state.attributes()))
        && state.attributes().getAlertsValidUntilMillis() < clusterTimeMillis;
  }

  /**
   * Returns whether a tombstone with the observation of {@code state} can be collected. It must
   * outlast every earlier version, which an absent post can still hold. The exception is a drop of
   * a whole source, which has no operator and must free the capacity whatever the validity.
   */
  public boolean isPastRetention(TrackState state, long clusterTimeMillis) {
    if (state.isDroppedWithSource()) {
      Origin drop = state.attributes().decisions().dropOrigin();
      return drop.decidedAtMillis() + MAX_FUTURE_MILLIS < clusterTimeMillis - 2 * expiryMillis;
    }
    return isExpired(state, clusterTimeMillis - expiryMillis)
        && state.attributes().earlierExpiryMillis() < clusterTimeMillis - expiryMillis
        && !isKeptForReversal(state, clusterTimeMillis)
        // A request that precedes the latest removal is accepted for as long, and must find it.
        && state.attributes().facts().explicitFacts().getLastRemovalMillis()
            < clusterTimeMillis - expiryMillis;
  }

  /** A whole lifetime after its expiry, a track has expired by any clock. */
  private boolean isKeptForReversal(TrackState state, long clusterTimeMillis) {
    long expiredAtMillis = state.attributes().expiredAtMillis();
    return expiredAtMillis != 0
        && clusterTimeMillis - expiredAtMillis
            <= getExpiresAtMillis(state) - precision.toMillis(state.observation().time());
  }

  /** Returns whether {@code state} is the tombstone of an expiry by clocks that were ahead. */
  public boolean isPrematureExpiry(TrackState state, long clusterTimeMillis) {
    return state.attributes().expiredAtMillis() != 0
        && !isObservedAfter(state.observation(), clusterTimeMillis)
        && !isExpired(state, clusterTimeMillis + MAX_FUTURE_MILLIS);
  }

  /** Returns {@code state} with its reversible expiry, if any, undone or made final. */
  public TrackState resolveExpiry(TrackState state, long clusterTimeMillis) {
    return state.attributes().expiredAtMillis() == 0
        ? state
        : state.withContents(
            state.observation(),
            state.attributes().withExpiredAt(0),
            !isPrematureExpiry(state, clusterTimeMillis));
  }

  /** Returns the cluster time after which {@code state} has expired. */
  public long getExpiresAtMillis(TrackState state) {
    return Math.max(
        precision.toMillis(state.observation().time()) + getLifetimeMillis(state.attributes()),
        state.attributes().getAlertsValidUntilMillis());
  }

  /** Returns the cluster time after which {@code state} and all earlier versions have expired. */
  public long getLastExpiryMillis(TrackState state) {
    return Math.max(getExpiresAtMillis(state), state.attributes().earlierExpiryMillis());
  }
}

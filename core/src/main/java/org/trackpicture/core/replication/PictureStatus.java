package org.trackpicture.core.replication;

import java.util.List;
import org.trackpicture.core.track.TrackFilter;

/**
 * The state of a post's replica.
 *
 * @param caughtUp whether every shard with a reachable pair has caught up since the process started
 * @param lagMillis upper estimate of how far the picture is behind, over shards with a live member
 * @param watchedLagMillis the same for the tracks that match {@code watchedFilters}
 * @param relayId the post's relay, or -1
 * @param shards one entry per shard, in shard order
 */
public record PictureStatus(
    boolean caughtUp,
    long lagMillis,
    long watchedLagMillis,
    List<TrackFilter> watchedFilters,
    int relayId,
    List<Shard> shards) {
  public PictureStatus withLags(
      long newLagMillis, long newWatchedMillis, List<TrackFilter> filters) {
    return new PictureStatus(caughtUp, newLagMillis, newWatchedMillis, filters, relayId, shards);
  }

  /** Returns this status with {@code addedMillis} in every lag. */
  public PictureStatus addLag(long addedMillis) {
    return new PictureStatus(
        caughtUp,
        lagMillis + addedMillis,
        watchedLagMillis + addedMillis,
        watchedFilters,
        relayId,
        shards.stream()
            .map(
                shard ->
                    new Shard(
                        shard.trackCount,
                        shard.watermark,
                        shard.lagMillis + addedMillis,
                        shard.withheld))
            .toList());
  }

  /**
   * One shard of the replica.
   *
   * @param watermark index up to which the replica has every track's state or a later one
   * @param withheld whether the shard is hidden because it has not caught up
   */
  public record Shard(int trackCount, long watermark, long lagMillis, boolean withheld) {}
}

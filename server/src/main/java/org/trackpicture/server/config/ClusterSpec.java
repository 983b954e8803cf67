package org.trackpicture.server.config;

import java.util.List;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Precision;

/**
 * The input of {@link ClusterInitializer}.
 *
 * @param tls whether the HTTP API uses TLS
 * @param posts the posts in the order of their ids
 */
public record ClusterSpec(
    Precision precision,
    long expiryMillis,
    int maxTracksPerShard,
    int standbyCount,
    boolean autoMerge,
    boolean tls,
    List<PostSpec> posts) {
  public static final long DEFAULT_EXPIRY_MILLIS = 30 * 60_000L;
  public static final int DEFAULT_MAX_TRACKS_PER_SHARD = 100_000;

  public ClusterSpec {
    posts = List.copyOf(posts);
  }

  /** Uses the default precision, expiry, shard size and number of standbys. */
  public ClusterSpec(boolean tls, List<PostSpec> posts) {
    this(
        Precision.STANDARD,
        DEFAULT_EXPIRY_MILLIS,
        DEFAULT_MAX_TRACKS_PER_SHARD,
        ClusterSettings.DEFAULT_STANDBY_COUNT,
        false,
        tls,
        posts);
  }
}

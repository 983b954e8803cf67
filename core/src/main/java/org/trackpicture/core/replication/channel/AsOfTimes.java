package org.trackpicture.core.replication.channel;

import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;

/** An as-of time is cluster time in a message, and monotonic time inside a post. */
public final class AsOfTimes {
  /** The as-of time of a shard that no source has updated. */
  public static final long NEVER_MILLIS = -1_000_000_000_000L;

  private AsOfTimes() {}

  /** A time far in the future shows that one end lacks cluster time, and says nothing about lag. */
  public static long toLocalMillis(long clusterMillis, ClusterView view, Clock clock) {
    long aheadMillis = clusterMillis - view.getClusterTimeMillis();
    return aheadMillis > TimeBase.LAG_BOUND_MILLIS
        ? NEVER_MILLIS
        : clock.getMonotonicMillis() + Math.min(0, aheadMillis);
  }

  /** Returns the cluster time minus the local monotonic time. */
  public static long getClusterOffsetMillis(ClusterView view, Clock clock) {
    return view.getClusterTimeMillis() - clock.getMonotonicMillis();
  }
}

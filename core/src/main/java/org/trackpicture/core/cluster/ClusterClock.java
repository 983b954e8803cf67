package org.trackpicture.core.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.link.Links;

/** Cluster time: the median of the reachable posts' clocks, so that one wrong clock is harmless. */
final class ClusterClock {
  /** Fewer clocks cannot outvote a wrong one. The last median then runs on the monotonic clock. */
  private static final int MIN_CLOCK_COUNT = 3;

  private final Clock clock;
  private final Links links;
  private final LocalPost localPost;
  private long offsetMillis;

  ClusterClock(Clock clock, Links links, LocalPost localPost) {
    this.clock = clock;
    this.links = links;
    this.localPost = localPost;
    offsetMillis = clock.getWallMillis() - clock.getMonotonicMillis();
  }

  long getTimeMillis() {
    return clock.getMonotonicMillis() + offsetMillis;
  }

  void refreshOffset(IntPredicate isReachable) {
    List<Long> offsets = new ArrayList<>();
    offsets.add(clock.getWallMillis() - clock.getMonotonicMillis());
    for (int peerId : localPost.getPeerIds()) {
      if (isReachable.test(peerId) || links.isHeard(peerId)) {
        links.getPeerWallOffsetMillis(peerId).ifPresent(offsets::add);
      }
    }
    if (offsets.size() >= Math.min(MIN_CLOCK_COUNT, localPost.getPeerIds().size() + 1)) {
      Collections.sort(offsets);
      offsetMillis = offsets.get((offsets.size() - 1) / 2);
    }
  }
}

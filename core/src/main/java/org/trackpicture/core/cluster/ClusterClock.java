package org.trackpicture.core.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;

/** Cluster time: the median of the reachable posts' clocks, so that one wrong clock is harmless. */
final class ClusterClock {
  /** Fewer clocks cannot outvote a wrong one. The last median then runs on the monotonic clock. */
  private static final int MIN_CLOCK_COUNT = 3;

  private final PostContext context;
  private long offsetMillis;

  ClusterClock(PostContext context) {
    this.context = context;
    offsetMillis = context.clock().getWallMillis() - context.getNowMillis();
  }

  long getTimeMillis() {
    return context.getNowMillis() + offsetMillis;
  }

  void refreshOffset(IntPredicate isReachable) {
    List<Long> offsets = new ArrayList<>();
    offsets.add(context.clock().getWallMillis() - context.getNowMillis());
    for (int peerId : context.getPeerIds()) {
      if (isReachable.test(peerId) || context.links().isHeard(peerId)) {
        context.links().getPeerWallOffsetMillis(peerId).ifPresent(offsets::add);
      }
    }
    if (offsets.size() >= Math.min(MIN_CLOCK_COUNT, context.getPeerIds().size() + 1)) {
      Collections.sort(offsets);
      offsetMillis = offsets.get((offsets.size() - 1) / 2);
    }
  }
}

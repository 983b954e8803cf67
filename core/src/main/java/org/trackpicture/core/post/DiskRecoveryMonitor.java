package org.trackpicture.core.post;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Clock;

/**
 * Reports the shards that have resumed from disks alone. Old images of all their members look the
 * same as a power loss at that earlier time, so only an operator can tell whether updates are lost.
 */
final class DiskRecoveryMonitor {
  private record Recovery(long lastSavedMillis, long endMillis) {}

  private final Clock clock;
  private final long durationMillis;
  private final Map<Integer, Recovery> recoveriesByShard = new TreeMap<>();

  /** After {@code durationMillis}, a lost position would have expired or been replaced. */
  DiskRecoveryMonitor(Clock clock, long durationMillis) {
    this.clock = clock;
    this.durationMillis = durationMillis;
  }

  /**
   * Takes a grant of a new generation. This post has the shard's updates until the cluster time
   * {@code lastSavedMillis}, or 0.
   */
  void onGrant(Grant previous, Grant grant, long lastSavedMillis) {
    if (grant.isFence()) {
      recoveriesByShard.remove(grant.shard());
    } else if (lastSavedMillis > 0 && !grant.canLackUpdatesOf(previous.generation())) {
      recoveriesByShard.put(
          grant.shard(),
          new Recovery(lastSavedMillis, clock.getMonotonicMillis() + durationMillis));
    }
  }

  PostStatus.@Nullable DiskRecovery findRecovery() {
    recoveriesByShard
        .values()
        .removeIf(recovery -> clock.getMonotonicMillis() >= recovery.endMillis());
    return recoveriesByShard.values().stream()
        .map(Recovery::lastSavedMillis)
        .min(Long::compare)
        .map(millis -> new PostStatus.DiskRecovery(List.copyOf(recoveriesByShard.keySet()), millis))
        .orElse(null);
  }
}

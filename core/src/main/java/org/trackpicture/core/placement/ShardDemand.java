package org.trackpicture.core.placement;

import java.util.List;

/**
 * One shard, as the {@link PlacementPolicy} sees it. Each id can be {@link Plan#NO_POST}.
 *
 * @param updatesPerSecond the rate, or {@link #UNKNOWN_RATE}
 * @param ownerFixed whether only the standbys are to be chosen
 */
public record ShardDemand(
    int homeId,
    int ownerId,
    int standbyId,
    int secondStandbyId,
    int updatesPerSecond,
    boolean ownerFixed) {
  public static final int UNKNOWN_RATE = -1;

  /** Slower shards count as this fast, so that idle ones are spread too. */
  public static final int MIN_WEIGHT = 10;

  List<Integer> getGroup() {
    return List.of(ownerId, standbyId, secondStandbyId);
  }

  int getWeight() {
    return Math.max(MIN_WEIGHT, updatesPerSecond);
  }
}

package org.trackpicture.core.placement;

import java.util.List;
import java.util.Map;

/**
 * Where the roles should be.
 *
 * @param ownerIds by shard
 * @param standbyIds by shard
 * @param relayRankings by radio, the available fast posts: its relay, then its backups
 */
public record Plan(
    List<Integer> ownerIds, List<Integer> standbyIds, Map<Integer, List<Integer>> relayRankings) {
  public static final int NO_POST = -1;

  List<Integer> getPair(int shard) {
    return List.of(ownerIds.get(shard), standbyIds.get(shard));
  }
}

package org.trackpicture.core.placement;

import java.util.List;
import java.util.Map;

/**
 * Where the roles should be.
 *
 * @param ownerIds by shard
 * @param standbyIds by shard
 * @param secondStandbyIds by shard; {@link #NO_POST} for a shard with one standby
 * @param relayRankings by radio, the available fast posts: its relay, then its first backup, and
 *     last its seconds
 */
public record Plan(
    List<Integer> ownerIds,
    List<Integer> standbyIds,
    List<Integer> secondStandbyIds,
    Map<Integer, List<Integer>> relayRankings) {
  public static final int NO_POST = -1;
  public static final Plan EMPTY = new Plan(List.of(), List.of(), List.of(), Map.of());

  /** Returns the planned standbys of {@code shard}: none, one or two. */
  public List<Integer> getStandbyIds(int shard) {
    return getGroup(shard).stream().skip(1).filter(postId -> postId != NO_POST).toList();
  }

  List<Integer> getGroup(int shard) {
    return List.of(ownerIds.get(shard), standbyIds.get(shard), secondStandbyIds.get(shard));
  }
}

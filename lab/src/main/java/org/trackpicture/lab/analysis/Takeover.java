package org.trackpicture.lab.analysis;

import java.util.List;

/**
 * The slowest shard's interruption after one fault.
 *
 * @param ownerLost false if the shard lost its standby
 * @param singleLoss whether no other fault was near in time; only these count in the figures
 */
public record Takeover(
    String fault,
    int atMillis,
    boolean ownerLost,
    boolean singleLoss,
    List<Integer> shardDurationsMillis,
    int slowestShard,
    int durationMillis) {
  public int shardCount() {
    return shardDurationsMillis.size();
  }
}

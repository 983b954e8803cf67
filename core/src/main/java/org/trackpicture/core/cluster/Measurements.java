package org.trackpicture.core.cluster;

import java.util.List;
import org.trackpicture.core.wire.Signed;

/**
 * What a post measures for the placement of roles. A value is revised only after a clear and
 * lasting change, so steady conditions give every post the same, constant input.
 *
 * @param impaired see {@link SelfAssessment#isImpaired}
 * @param overloaded see {@link SelfAssessment#isOverloaded}
 * @param delayMillis the one-way delay of its access link, or {@link #UNKNOWN_DELAY}
 * @param shardRates the known rates of the shards that it owns
 * @param takesStreams whether its link cannot carry the logs
 */
public record Measurements(
    boolean impaired,
    boolean overloaded,
    @Signed int delayMillis,
    int lossPercent,
    List<ShardRate> shardRates,
    boolean takesStreams) {
  static final int UNKNOWN_DELAY = -1;

  /** The rate at which one shard saves updates. */
  public record ShardRate(int shard, int updatesPerSecond) {}
}

package org.trackpicture.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.CapacityShares.ShardLoad;

class CapacitySharesTest {
  private static final int SHARD_COUNT = 10;
  private static final long CAPACITY = 10_000;

  /** A post whose replica receives the shards from {@code firstShard} to {@code endShard}. */
  private static final class Observer {
    private final long[] weights = new long[SHARD_COUNT];
    private final long[] asOfMillis = new long[SHARD_COUNT];
    private long nowMillis;
    private CapacityShares shares = new CapacityShares(SHARD_COUNT, 0);
    private int firstShard;
    private int endShard = SHARD_COUNT;
    private boolean reachesAllOwners;

    Observer(long... initialWeights) {
      System.arraycopy(initialWeights, 0, weights, 0, initialWeights.length);
      refreshShares();
    }

    long refreshShares() {
      nowMillis += 5_000;
      Arrays.fill(asOfMillis, firstShard, endShard, nowMillis);
      List<ShardLoad> loads =
          IntStream.range(0, SHARD_COUNT)
              .mapToObj(shard -> new ShardLoad(weights[shard], asOfMillis[shard]))
              .toList();
      return shares.refreshShares(
          CAPACITY,
          CAPACITY - Arrays.stream(weights).sum(),
          loads,
          shard -> !reachesAllOwners,
          nowMillis);
    }

    Observer cutOff(int newFirstShard, int newEndShard) {
      firstShard = newFirstShard;
      endShard = newEndShard;
      return this;
    }

    /** Returns the weight that this side adds to one shard until it is refused. */
    long fillShard() {
      long initialWeight = weights[firstShard];
      while (refreshShares() > 0) {
        weights[firstShard]++;
      }
      return weights[firstShard] - initialWeight;
    }

    void restartPost() {
      shares = new CapacityShares(SHARD_COUNT, nowMillis);
    }
  }

  @Test
  void sidesDivideTheFreeCapacityWhereverTheTracksAre() {
    assertThat(new Observer(7_000).cutOff(0, 2).fillShard()).isEqualTo(600);
    assertThat(new Observer(7_000).cutOff(2, 5).fillShard()).isEqualTo(900);
    assertThat(new Observer(7_000).cutOff(5, 10).fillShard()).isEqualTo(1_500);
  }

  @Test
  void sideThatSplitsAgainDividesWhatIsLeftOfItsPart() {
    Observer observer = new Observer().cutOff(0, 4);
    observer.refreshShares();
    observer.weights[3] = 2_000;
    observer.refreshShares();

    assertThat(observer.cutOff(0, 1).fillShard()).isEqualTo(500);
  }

  @Test
  void restartDoesNotRenewASidesPart() {
    Observer observer = new Observer().cutOff(0, 5);
    assertThat(observer.fillShard()).isEqualTo(5_000);
    observer.restartPost();

    assertThat(observer.fillShard()).isZero();
  }

  @Test
  void restartedSideAboveItsEstimatedPartKeepsTheReserveOfAlerts() {
    Observer observer = new Observer(7_000).cutOff(0, 2);
    observer.restartPost();

    assertThat(observer.refreshShares()).isZero();
  }

  @Test
  void partsStayReservedUntilTheReplicaHasCaughtUp() {
    Observer observer = new Observer().cutOff(0, 5);
    observer.fillShard();

    observer.reachesAllOwners = true;
    assertThat(observer.refreshShares()).isZero();
    assertThat(observer.cutOff(0, SHARD_COUNT).refreshShares()).isEqualTo(5_000);
  }

  @Test
  void lagWithoutAPartitionReservesNothing() {
    Observer observer = new Observer().cutOff(0, 1);
    observer.reachesAllOwners = true;

    assertThat(observer.fillShard()).isEqualTo(CAPACITY);
  }
}

package org.trackpicture.core.replication.log;

import java.util.List;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.replica.ShardPosition;
import org.trackpicture.core.track.Generations;

/** Measures the rate of each shard's log, and decides which links can carry all of them. */
final class LogRates {
  private static final long SAMPLE_INTERVAL_MILLIS = 500;

  /** A post that has stopped following resumes once the logs fit this share of its link. */
  private static final double RESUMPTION_LINK_SHARE = 0.8;

  /** The usual size of an update. A measured one would mistake a first load for a lasting rate. */
  private static final int BITS_PER_UPDATE = 20;

  private static final class ShardRate {
    long byteCount;

    double kbps;
    ShardPosition windowStart = new ShardPosition(0, 0, AsOfTimes.NEVER_MILLIS);
    double updatesPerMillisecond;
  }

  private final ClusterView view;
  private final List<ReplicatedLog> logs;
  private final List<ShardRate> rates;
  private long sampleMillis;

  private double totalKbps;
  private boolean isOverloaded;

  LogRates(ClusterView view, List<ReplicatedLog> logs) {
    this.view = view;
    this.logs = logs;
    rates = Stream.generate(ShardRate::new).limit(logs.size()).toList();
  }

  /** Returns the rate at which this post receives or writes the entries of {@code shard}. */
  double getKbps(int shard) {
    return rates.get(shard).kbps;
  }

  /**
   * Returns whether {@code postId} follows the logs, and not a compacted stream. For a peer it is
   * an estimate.
   */
  boolean followsLogs(int postId) {
    return !view.isRadio(postId)
        && (postId == view.getLocalPostId()
            ? !isOverloaded
            : totalKbps <= view.getLinkKbps(postId));
  }

  /** Takes a sample and returns true, if one is due. */
  boolean trySample(long nowMillis) {
    long elapsedMillis = nowMillis - sampleMillis;
    if (elapsedMillis < SAMPLE_INTERVAL_MILLIS) {
      return false;
    }
    sampleMillis = nowMillis;
    logs.forEach(log -> sampleEntries(rates.get(log.getShard()), log.getStore(), elapsedMillis));
    logs.forEach(
        log -> sampleWatermark(rates.get(log.getShard()), log.getShardReplica().getPosition()));
    totalKbps =
        rates.stream().mapToDouble(rate -> rate.updatesPerMillisecond).sum() * BITS_PER_UPDATE;
    int linkKbps = view.getLinkKbps(view.getLocalPostId());
    isOverloaded =
        isOverloaded
            ? totalKbps > RESUMPTION_LINK_SHARE * linkKbps
            : totalKbps > linkKbps && isPastRetention(nowMillis);
    return true;
  }

  private void sampleEntries(ShardRate rate, EntryStore store, long elapsedMillis) {
    long byteCount = store.getAddedByteCount() - rate.byteCount;

    rate.byteCount += byteCount;

    double changeKbps = (double) byteCount * Byte.SIZE / elapsedMillis - rate.kbps;
    // A busy shard that pauses for a vote needs its forwarders again at once.
    rate.kbps += changeKbps / (changeKbps > 0 ? 2 : 8);
  }

  /** Watermarks and as-of times show the rate of updates even to a post that skips most of them. */
  private static void sampleWatermark(ShardRate rate, ShardPosition position) {
    long elapsedMillis = position.asOfMillis() - rate.windowStart.asOfMillis();
    // A relay announces watermarks only every few seconds.
    if (elapsedMillis >= EntryStore.RETENTION_MILLIS / 2) {
      if (Generations.getGeneration(position.watermark())
          == Generations.getGeneration(rate.windowStart.watermark())) {
        rate.updatesPerMillisecond =
            (double) (position.watermark() - rate.windowStart.watermark()) / elapsedMillis;
      }
      rate.windowStart = position;
    }
  }

  /** A shorter overload costs less than the first pass of a compacted stream. */
  private boolean isPastRetention(long nowMillis) {
    return logs.stream()
        .anyMatch(
            log -> nowMillis - log.getShardReplica().getAsOfMillis() > EntryStore.RETENTION_MILLIS);
  }
}

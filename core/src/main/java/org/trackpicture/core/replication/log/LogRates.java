package org.trackpicture.core.replication.log;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.replica.ShardPosition;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.Generations;

/** Measures the rate of each shard's log, and decides which links can carry all of them. */
final class LogRates {
  private static final long SAMPLE_INTERVAL_MILLIS = 500;

  /** A post that has stopped following resumes once the logs fit this share of its link. */
  private static final double RESUMPTION_LINK_SHARE = 0.8;

  /** The usual size of an update. A measured one would mistake a first load for a lasting rate. */
  private static final int BITS_PER_UPDATE = 20;

  private static final double MIN_UPDATES_PER_MILLISECOND = 0.001;

  /** The logs are tried again after this time, since their updates may have become smaller. */
  private static final long MEASURED_SIZE_RETENTION_MILLIS = 600_000;

  /** Entries at this share fill a link, with their headers, duplicates and other traffic. */
  private static final double FULL_LINK_SHARE = 0.6;

  /** A shorter growth of the lag on a full link can be a burst. */
  private static final long MAX_LAG_GROWTH_MILLIS = 3_000;

  /** After this many updates per track, a rate is no first load, and compaction would halve it. */
  private static final int LASTING_UPDATES_PER_TRACK = 2;

  private static final class ShardRate {
    long byteCount;

    double kbps;

    /** Unlike {@code kbps}, this rate falls as fast as it rises. */
    double recentKbps;

    ShardPosition windowStart = new ShardPosition(0, 0, AsOfTimes.NEVER_MILLIS);
    double updatesPerMillisecond;
    long windowStartByteCount;

    /** The rate of the entries by their as-of times, which a full link does not limit. */
    double writtenKbps;

    /**
     * The lower {@code writtenKbps} of the last two windows if the last had {@link
     * #LASTING_UPDATES_PER_TRACK}, or 0. One window alone can hold the backlog of a takeover.
     */
    double lastingKbps;

    /** The mean lag of about the last 2 s. */
    double meanLagMillis;
  }

  private final ClusterView view;
  private final List<ReplicatedLog> logs;
  private final List<ShardRate> rates;
  private IntPredicate isStreamSubscriber = peerId -> false;
  private long sampleMillis;

  private double totalKbps;
  private boolean isOverloaded;

  /** The bits per update at the start of the overload. */
  private double overloadBitsPerUpdate;

  private long overloadStartMillis;
  private long lagGrowthMillis;

  LogRates(ClusterView view, List<ReplicatedLog> logs) {
    this.view = view;
    this.logs = logs;
    rates = Stream.generate(ShardRate::new).limit(logs.size()).toList();
  }

  void setStreamSubscribers(IntPredicate isStreamSubscriber) {
    this.isStreamSubscriber = isStreamSubscriber;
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
            : totalKbps <= view.getLinkKbps(postId) && !isStreamSubscriber.test(postId));
  }

  /** Takes a sample and returns true, if one is due. */
  boolean trySample(long nowMillis) {
    long elapsedMillis = nowMillis - sampleMillis;
    if (elapsedMillis < SAMPLE_INTERVAL_MILLIS) {
      return false;
    }
    sampleMillis = nowMillis;
    logs.forEach(log -> sampleEntries(rates.get(log.getShard()), log.getStore(), elapsedMillis));
    logs.forEach(log -> sampleWatermark(rates.get(log.getShard()), log.getShardReplica()));
    double updatesPerMillisecond =
        rates.stream().mapToDouble(rate -> rate.updatesPerMillisecond).sum();
    totalKbps = updatesPerMillisecond * BITS_PER_UPDATE;
    int linkKbps = view.getLinkKbps(view.getLocalPostId());
    boolean isFallingBehind =
        sampleLagGrowth(linkKbps, elapsedMillis, nowMillis)
            || rates.stream().mapToDouble(rate -> rate.lastingKbps).sum()
                > RESUMPTION_LINK_SHARE * linkKbps;
    if (isOverloaded) {
      boolean isRecent = nowMillis - overloadStartMillis < MEASURED_SIZE_RETENTION_MILLIS;
      double bitsPerUpdate = isRecent ? overloadBitsPerUpdate : BITS_PER_UPDATE;
      // The rate of a shard that is behind is not known.
      isOverloaded =
          (isRecent && isBehind(TimeBase.LAG_BOUND_MILLIS, nowMillis))
              || updatesPerMillisecond * bitsPerUpdate > RESUMPTION_LINK_SHARE * linkKbps;
    } else if (isFallingBehind || isBehind(EntryStore.RETENTION_MILLIS, nowMillis)) {
      double writtenKbps = rates.stream().mapToDouble(rate -> rate.writtenKbps).sum();
      isOverloaded =
          isFallingBehind || totalKbps > linkKbps || writtenKbps > RESUMPTION_LINK_SHARE * linkKbps;
      overloadBitsPerUpdate =
          Math.max(totalKbps, Math.max(writtenKbps, linkKbps))
              / Math.max(MIN_UPDATES_PER_MILLISECOND, updatesPerMillisecond);
      overloadStartMillis = nowMillis;
    }
    return true;
  }

  /**
   * Returns whether a late shard keeps falling behind while entries fill the link. Its as-of time
   * can stand still, so that {@code writtenKbps} is never measured.
   */
  private boolean sampleLagGrowth(int linkKbps, long elapsedMillis, long nowMillis) {
    boolean hasGrowingBacklog = false;
    int lateCount = 0;
    for (ReplicatedLog log : logs) {
      ShardRate rate = rates.get(log.getShard());
      long asOfMillis = log.getShardReplica().getAsOfMillis();
      long lagMillis = asOfMillis == AsOfTimes.NEVER_MILLIS ? 0 : nowMillis - asOfMillis;
      boolean isLate = lagMillis > Math.max(TimeBase.LAG_BOUND_MILLIS, rate.meanLagMillis);
      hasGrowingBacklog |= isLate && log.hasUnappliedCommit();
      lateCount += isLate ? 1 : 0;
      rate.meanLagMillis += (lagMillis - rate.meanLagMillis) / 4;
    }
    // The entries that a second standby gets from owners can displace even the commits.
    boolean isGrowing =
        !view.isRadio(view.getLocalPostId())
            && (hasGrowingBacklog || 2 * lateCount > logs.size())
            && rates.stream().mapToDouble(rate -> rate.kbps).sum() > FULL_LINK_SHARE * linkKbps;
    lagGrowthMillis = isGrowing ? lagGrowthMillis + elapsedMillis : 0;
    // After a burst, kbps stays high for seconds while only a shard's source is still behind.
    return lagGrowthMillis >= MAX_LAG_GROWTH_MILLIS
        && rates.stream().mapToDouble(rate -> rate.recentKbps).sum() > FULL_LINK_SHARE * linkKbps;
  }

  private void sampleEntries(ShardRate rate, EntryStore store, long elapsedMillis) {
    long byteCount = store.getAddedByteCount() - rate.byteCount;

    rate.byteCount += byteCount;

    double sampleKbps = (double) byteCount * Byte.SIZE / elapsedMillis;
    rate.recentKbps = (rate.recentKbps + sampleKbps) / 2;
    double changeKbps = sampleKbps - rate.kbps;
    // A busy shard that pauses for a vote needs its forwarders again at once.
    rate.kbps += changeKbps / (changeKbps > 0 ? 2 : 8);
  }

  /** Watermarks and as-of times show the rate of updates even to a post that skips most of them. */
  private static void sampleWatermark(ShardRate rate, ShardReplica replica) {
    ShardPosition position = replica.getPosition();
    long elapsedMillis = position.asOfMillis() - rate.windowStart.asOfMillis();
    boolean isLasting =
        position.watermark() - rate.windowStart.watermark()
            > (long) LASTING_UPDATES_PER_TRACK * replica.getEntries().size();
    // Without entries a window is long, because a relay announces watermarks only rarely.
    if (elapsedMillis
        >= (isLasting && rate.recentKbps > 1
            ? SAMPLE_INTERVAL_MILLIS
            : EntryStore.RETENTION_MILLIS / 2)) {
      double previousKbps = rate.writtenKbps;
      if (Generations.getGeneration(position.watermark())
          == Generations.getGeneration(rate.windowStart.watermark())) {
        rate.updatesPerMillisecond =
            (double) (position.watermark() - rate.windowStart.watermark()) / elapsedMillis;
        rate.writtenKbps =
            (double) (rate.byteCount - rate.windowStartByteCount) * Byte.SIZE / elapsedMillis;
      }
      rate.lastingKbps = isLasting ? Math.min(previousKbps, rate.writtenKbps) : 0;
      rate.windowStart = position;
      rate.windowStartByteCount = rate.byteCount;
    }
  }

  private boolean isBehind(long lagMillis, long nowMillis) {
    return logs.stream()
        .anyMatch(log -> nowMillis - log.getShardReplica().getAsOfMillis() > lagMillis);
  }
}

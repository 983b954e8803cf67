package org.trackpicture.core.replication.log;

import java.util.List;
import java.util.function.ToDoubleFunction;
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

  /** The logs fit a link up to this share of it. */
  private static final double MAX_LINK_SHARE = 0.8;

  private static final double MIN_UPDATES_PER_MILLISECOND = 0.001;

  /** The logs are tried again after this time, since their updates may have become smaller. */
  private static final long RETRY_INTERVAL_MILLIS = 600_000;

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
  private long sampleMillis;

  private boolean isOverloaded;

  /** The link rate that each update per millisecond needed at the start of the overload. */
  private double overloadBitsPerUpdate;

  private long overloadStartMillis;
  private long lagGrowthMillis;

  LogRates(ClusterView view, List<ReplicatedLog> logs) {
    this.view = view;
    this.logs = logs;
    rates = Stream.generate(ShardRate::new).limit(logs.size()).toList();
  }

  /** Returns the rate at which this post receives or writes the entries of {@code shard}. */
  double getKbps(int shard) {
    return rates.get(shard).kbps;
  }

  /** Returns whether {@code postId} follows the logs, and not a compacted stream. */
  boolean followsLogs(int postId) {
    return !view.isRadio(postId)
        && !(postId == view.getLocalPostId() ? isOverloaded : view.takesStreams(postId));
  }

  /**
   * Takes a sample and returns true, if one is due.
   *
   * @param lacksProcessor whether received entries wait to be applied. A stream would then take
   *     several times the processor time of the logs, and the post would never catch up.
   */
  boolean trySample(boolean lacksProcessor, long nowMillis) {
    long elapsedMillis = nowMillis - sampleMillis;
    if (elapsedMillis < SAMPLE_INTERVAL_MILLIS) {
      return false;
    }
    sampleMillis = nowMillis;
    logs.forEach(log -> sampleEntries(rates.get(log.getShard()), log.getStore(), elapsedMillis));
    logs.forEach(log -> sampleWatermark(rates.get(log.getShard()), log.getShardReplica()));
    double updatesPerMillisecond = sumRates(rate -> rate.updatesPerMillisecond);
    int linkKbps = view.getLinkKbps(view.getLocalPostId());
    double fullKbps = (hasNarrowLink(linkKbps) ? FULL_LINK_SHARE : MAX_LINK_SHARE) * linkKbps;
    boolean isFallingBehind =
        sampleLagGrowth(fullKbps, elapsedMillis, nowMillis)
            || sumRates(rate -> rate.lastingKbps) > fullKbps;
    if (isOverloaded) {
      // The rate of a shard that is behind is not known, and the change itself lowers it at first.
      long overloadMillis = nowMillis - overloadStartMillis;
      isOverloaded =
          overloadMillis < RETRY_INTERVAL_MILLIS
              && (overloadMillis < EntryStore.RETENTION_MILLIS
                  || isBehind(nowMillis)
                  || updatesPerMillisecond * overloadBitsPerUpdate > FULL_LINK_SHARE * linkKbps);
    } else if (isFallingBehind && !lacksProcessor && !view.isRadio(view.getLocalPostId())) {
      isOverloaded = true;
      overloadBitsPerUpdate =
          Math.max(sumRates(rate -> rate.writtenKbps), linkKbps)
              / Math.max(MIN_UPDATES_PER_MILLISECOND, updatesPerMillisecond);
      overloadStartMillis = nowMillis;
    }
    return true;
  }

  private double sumRates(ToDoubleFunction<ShardRate> value) {
    return rates.stream().mapToDouble(value).sum();
  }

  /**
   * Returns whether a late shard keeps falling behind while entries fill the link. Its as-of time
   * can stand still, so that {@code writtenKbps} is never measured.
   */
  private boolean sampleLagGrowth(double fullKbps, long elapsedMillis, long nowMillis) {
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
    // After a burst, kbps stays high for seconds while only a shard's source is still behind.
    boolean isGrowing =
        (hasGrowingBacklog || 2 * lateCount > logs.size())
            && sumRates(rate -> rate.kbps) > fullKbps;
    lagGrowthMillis = isGrowing ? lagGrowthMillis + elapsedMillis : 0;
    return lagGrowthMillis >= MAX_LAG_GROWTH_MILLIS && sumRates(rate -> rate.recentKbps) > fullKbps;
  }

  /**
   * Returns whether any post has a much faster link. Otherwise all would change to streams
   * together, which no post has the processor time to encode, so the owners refuse reports instead.
   */
  private boolean hasNarrowLink(int linkKbps) {
    return view.getRoster().posts().stream()
        .anyMatch(post -> FULL_LINK_SHARE * view.getLinkKbps(post.id()) > linkKbps);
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

  private boolean isBehind(long nowMillis) {
    return logs.stream()
        .anyMatch(
            log -> nowMillis - log.getShardReplica().getAsOfMillis() > TimeBase.LAG_BOUND_MILLIS);
  }
}

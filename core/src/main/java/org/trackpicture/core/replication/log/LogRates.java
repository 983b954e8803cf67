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

  /** Entries at this share fill a narrow link, with their headers and other traffic. */
  private static final double NARROW_LINK_SHARE = 0.6;

  /**
   * Any other link is left to the owners' refusals up to this share; see {@link #hasNarrowLink}.
   */
  private static final double MAX_LINK_SHARE = 0.8;

  /** A post follows the logs again once they fit this share of its link. */
  private static final double RESUMPTION_LINK_SHARE = 0.5;

  /** The logs are tried again after this time, since their updates may have become smaller. */
  private static final long RETRY_INTERVAL_MILLIS = 600_000;

  /** A shorter growth of the lag on a full link can be a burst. */
  private static final long MAX_LAG_GROWTH_MILLIS = 3_000;

  /** After this many updates per track, a rate is no first load, and compaction would halve it. */
  private static final int LASTING_UPDATES_PER_TRACK = 2;

  private static final class ShardRate {
    long byteCount;
    double kbps;

    /** The rate in the last sample alone. */
    double sampleKbps;

    /** The watermark when the link became full. */
    long fullWatermark;

    ShardPosition windowStart = new ShardPosition(0, 0, AsOfTimes.NEVER_MILLIS);
    double updatesPerMillisecond;

    /** The mean lag of about the last 2 s. */
    double meanLagMillis;
  }

  private final ClusterView view;
  private final List<ReplicatedLog> logs;
  private final List<ShardRate> rates;
  private long sampleMillis;
  private long addedUpdateCount;
  private long fullMillis;
  private long lagGrowthMillis;
  private boolean isOverloaded;
  private long overloadStartMillis;

  /** The size of the updates that have filled the link. */
  private double overloadBitsPerUpdate;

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
    long previousCount = addedUpdateCount;
    addedUpdateCount = logs.stream().mapToLong(log -> log.getStore().getAddedUpdateCount()).sum();
    int linkKbps = view.getLinkKbps(view.getLocalPostId());
    boolean isNarrow = hasNarrowLink(linkKbps);
    double fullKbps = (isNarrow ? NARROW_LINK_SHARE : MAX_LINK_SHARE) * linkKbps;
    boolean isFull = sumRates(rate -> rate.sampleKbps) > fullKbps;
    fullMillis = isFull ? fullMillis + elapsedMillis : 0;
    // After a burst, kbps stays high for seconds while only a shard's source is still behind.
    lagGrowthMillis =
        sampleLagGrowth(nowMillis) && sumRates(rate -> rate.kbps) > fullKbps
            ? lagGrowthMillis + elapsedMillis
            : 0;
    boolean isLasting = sumLastingKbps() > fullKbps && fullMillis > elapsedMillis;
    if (isOverloaded) {
      // The rate of a shard that is behind is not known, and the change itself lowers it at first.
      long overloadMillis = nowMillis - overloadStartMillis;
      isOverloaded =
          overloadMillis < RETRY_INTERVAL_MILLIS
              && (overloadMillis < EntryStore.RETENTION_MILLIS
                  || isBehind(nowMillis)
                  || sumRates(rate -> rate.updatesPerMillisecond) * overloadBitsPerUpdate
                      > RESUMPTION_LINK_SHARE * linkKbps);
    } else if (isFull && !lacksProcessor && !view.isRadio(view.getLocalPostId())) {
      isOverloaded = (isNarrow && isLasting) || lagGrowthMillis >= MAX_LAG_GROWTH_MILLIS;
      overloadStartMillis = nowMillis;
      overloadBitsPerUpdate =
          sumRates(rate -> rate.sampleKbps)
              * elapsedMillis
              / Math.max(1, addedUpdateCount - previousCount);
    }
    return true;
  }

  private double sumRates(ToDoubleFunction<ShardRate> value) {
    return rates.stream().mapToDouble(value).sum();
  }

  /** Returns the rate of the shards whose tracks have been updated repeatedly on the full link. */
  private double sumLastingKbps() {
    double lastingKbps = 0;
    for (ReplicatedLog log : logs) {
      ShardRate rate = rates.get(log.getShard());
      ShardReplica replica = log.getShardReplica();
      rate.fullWatermark = fullMillis == 0 ? replica.getWatermark() : rate.fullWatermark;
      if (replica.getWatermark() - rate.fullWatermark
          > (long) LASTING_UPDATES_PER_TRACK * replica.getEntries().size()) {
        lastingKbps += rate.sampleKbps;
      }
    }
    return lastingKbps;
  }

  /** Returns whether a late shard keeps falling behind. */
  private boolean sampleLagGrowth(long nowMillis) {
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
    // The entries that a standby gets from owners can displace even the commits.
    return hasGrowingBacklog || 2 * lateCount > logs.size();
  }

  /**
   * Returns whether any post has a much faster link. Otherwise all would change to streams
   * together, which no post has the processor time to encode, so the owners refuse reports instead.
   */
  private boolean hasNarrowLink(int linkKbps) {
    return view.getRoster().posts().stream()
        .anyMatch(post -> NARROW_LINK_SHARE * view.getLinkKbps(post.id()) > linkKbps);
  }

  private static void sampleEntries(ShardRate rate, EntryStore store, long elapsedMillis) {
    rate.sampleKbps =
        (double) (store.getAddedByteCount() - rate.byteCount) * Byte.SIZE / elapsedMillis;
    rate.byteCount = store.getAddedByteCount();
    // A busy shard that pauses for a vote needs its forwarders again at once. Other samples weigh
    // equally, or the jitter of arrivals would make every other owner appear busier than this one.
    rate.kbps += (rate.sampleKbps - rate.kbps) / (rate.sampleKbps == 0 ? 8 : 2);
  }

  /** Watermarks and as-of times show the rate of updates even to a post that skips most of them. */
  private static void sampleWatermark(ShardRate rate, ShardReplica replica) {
    ShardPosition position = replica.getPosition();
    long elapsedMillis = position.asOfMillis() - rate.windowStart.asOfMillis();
    // A window is long, because a stream announces watermarks only rarely.
    if (elapsedMillis >= EntryStore.RETENTION_MILLIS / 2) {
      if (Generations.getGeneration(position.watermark())
          == Generations.getGeneration(rate.windowStart.watermark())) {
        rate.updatesPerMillisecond =
            (double) (position.watermark() - rate.windowStart.watermark()) / elapsedMillis;
      }
      rate.windowStart = position;
    }
  }

  private boolean isBehind(long nowMillis) {
    return logs.stream()
        .anyMatch(
            log -> nowMillis - log.getShardReplica().getAsOfMillis() > TimeBase.LAG_BOUND_MILLIS);
  }
}

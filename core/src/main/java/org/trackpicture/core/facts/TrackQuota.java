package org.trackpicture.core.facts;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.ownership.ShardLog;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.TrackWeight;

/**
 * Limits the new tracks of one shard, so that no source can take the capacity that the others need.
 * A track counts for its reporting source, until its tombstone is collected. Ids spread evenly over
 * the shards that share a prefix, so a count in this shard stands for the same count in each of
 * those.
 */
final class TrackQuota {
  /**
   * A source may hold this multiple of the capacity that is still free: 8/9 of it if it is alone.
   */
  private static final long MAX_HELD_TO_FREE_RATIO = 8;

  /** Exceeds a brigade's whole picture, which one source may load from a file. */
  private static final int MAX_SINGLE_REPORT_TRACK_COUNT = 100_000;

  /** A radar's longest scan: a real track has had its second report by then. */
  private static final long SECOND_REPORT_TIMEOUT_MILLIS = 10_000;

  /** Covers a radar's scan while a shard refuses its part of 20,000 new ids a second. */
  private static final int MAX_REFUSED_ID_COUNT = 16_384;

  /** The weight by which alerts can exceed the picture's limit. */
  private static final long ALERT_RESERVE_WEIGHT = 20L << 20;

  /** The part of that reserve that changed values can take, so that their tracks keep moving. */
  private static final long CHANGE_RESERVE_WEIGHT = 8L << 20;

  /** Covers a further value of ordinary length, or the record of a replaced marking. */
  private static final int MAX_CHANGE_WEIGHT = 512;

  /** One source's tracks whose second report is overdue. */
  private static final class SingleReportTracks {
    private int liveCount;

    /**
     * These count while the source is being refused, so that dropping a flood does not renew it.
     */
    private int droppedCount;

    private long refusedAtMillis;
  }

  private record NewTrack(String source, long createdAtMillis) {}

  private final ClusterSettings settings;
  private final ShardLog log;
  private final IntSupplier freePictureTrackCount;
  private final Map<String, SingleReportTracks> overdueBySource = new HashMap<>();

  /** The observation time of each recent first report that a throttled source was refused. */
  private final Map<String, Long> refusedTimesById = new LinkedHashMap<>();

  /** The tracks whose second version is not yet overdue, oldest first. */
  private final Map<String, NewTrack> newTracksById = new LinkedHashMap<>();

  /** The other tracks without a second version, and an earlier owner's that may have none. */
  private final Map<String, SingleReportTracks> overdueById = new HashMap<>();

  TrackQuota(ClusterSettings settings, ShardLog log, IntSupplier freePictureTrackCount) {
    this.settings = settings;
    this.log = log;
    this.freePictureTrackCount = freePictureTrackCount;
    for (TrackState state : log.getTracks()) {
      if (!state.dropped() && canBeFirstVersion(state)) {
        markOverdue(state.id(), getSource(state));
      }
    }
  }

  /** A first version is at most 1 above the floor. */
  private boolean canBeFirstVersion(TrackState state) {
    return state.version() <= log.getVersionFloor() + 1;
  }

  private void markOverdue(String trackId, String source) {
    SingleReportTracks overdue =
        overdueBySource.computeIfAbsent(source, unused -> new SingleReportTracks());
    overdue.liveCount++;
    overdueById.put(trackId, overdue);
  }

  /** Returns the limit that a new {@code track} would exceed, or null. */
  RefusalDetail.@Nullable Template findExceededLimit(TrackState track, long clusterTimeMillis) {
    for (var oldest = newTracksById.entrySet().iterator(); oldest.hasNext(); oldest.remove()) {
      Map.Entry<String, NewTrack> entry = oldest.next();
      if (clusterTimeMillis - entry.getValue().createdAtMillis <= SECOND_REPORT_TIMEOUT_MILLIS) {
        break;
      }
      markOverdue(entry.getKey(), entry.getValue().source);
    }
    long siblingCount = settings.shardMap().getSiblingShardCount(track.id());
    long freeInShard = (long) settings.maxTracksPerShard() - log.getTracks().size();
    long freeInPicture = getFreeWeight(track);
    if (freeInShard <= 0) {
      return RefusalDetail.Template.SHARD_FULL;
    }
    if (freeInPicture <= 0) {
      return RefusalDetail.Template.PICTURE_FULL;
    }
    if (throttleFirstReport(track, siblingCount, clusterTimeMillis)) {
      return RefusalDetail.Template.SINGLE_REPORT_TRACKS;
    }
    return log.getTrackCount(getSource(track)) > MAX_HELD_TO_FREE_RATIO * freeInShard
        ? RefusalDetail.Template.SOURCE_SHARE
        : findExceededShare(track, freeInPicture);
  }

  private RefusalDetail.@Nullable Template findExceededShare(TrackState track, long freeWeight) {
    long siblingCount = settings.shardMap().getSiblingShardCount(track.id());
    return log.getWeight(getSource(track)) * siblingCount > MAX_HELD_TO_FREE_RATIO * freeWeight
        ? RefusalDetail.Template.SOURCE_SHARE
        : null;
  }

  /**
   * Returns the limit that the longer texts of {@code contents}, or its further {@code facts},
   * would exceed, or null. A change that ends a track or an alert exceeds none.
   */
  RefusalDetail.@Nullable Template findExceededGrowthLimit(
      TrackState held, TrackState contents, TrackFacts facts) {
    if ((contents.dropped() && !held.dropped())
        || contents.attributes().alerts().size() < held.attributes().alerts().size()) {
      return null;
    }
    long freeWeight = getFreeWeight(contents);
    int growth = TrackWeight.computeGrowth(held, contents);
    if (freeWeight > 0) {
      return growth > MAX_CHANGE_WEIGHT ? findExceededShare(held, freeWeight) : null;
    }
    TrackFacts heldFacts = log.getMemberState().getFacts(held, settings.precision());
    int factsGrowth =
        TrackWeight.computeFactsWeight(facts) - TrackWeight.computeFactsWeight(heldFacts);
    boolean isCoveredChange =
        !contents.attributes().isAlert()
            && freeWeight > -CHANGE_RESERVE_WEIGHT
            && countEntries(facts) <= countEntries(heldFacts);
    return Math.max(growth, factsGrowth) > (isCoveredChange ? MAX_CHANGE_WEIGHT : 0)
        ? RefusalDetail.Template.PICTURE_FULL
        : null;
  }

  private static long countEntries(TrackFacts facts) {
    return facts.sources().stream().filter(source -> !FormerMarkings.isRecord(source)).count()
        + facts.events().size()
        + facts.merges().size();
  }

  private long getFreeWeight(TrackState contents) {
    return (long) freePictureTrackCount.getAsInt() * TrackWeight.BYTES_PER_UNIT
        + (contents.attributes().isAlert() ? ALERT_RESERVE_WEIGHT : 0);
  }

  /**
   * Returns whether {@code track} is refused for its source's single-report tracks. Its second
   * report is not, so the real tracks of a faulty or repaired source still start.
   */
  private boolean throttleFirstReport(TrackState track, long siblingCount, long clusterTimeMillis) {
    SingleReportTracks overdue = overdueBySource.get(getSource(track));
    if (overdue == null) {
      return false;
    }
    if (clusterTimeMillis - overdue.refusedAtMillis > SECOND_REPORT_TIMEOUT_MILLIS) {
      overdue.droppedCount = 0;
    }
    if ((overdue.liveCount + overdue.droppedCount) * siblingCount
        <= MAX_SINGLE_REPORT_TRACK_COUNT) {
      return false;
    }
    Long refusedTime = refusedTimesById.putIfAbsent(track.id(), track.observation().time());
    if (refusedTime != null && track.observation().time() > refusedTime) {
      return false;
    }
    if (refusedTimesById.size() > MAX_REFUSED_ID_COUNT) {
      refusedTimesById.remove(refusedTimesById.keySet().iterator().next());
    }
    overdue.refusedAtMillis = clusterTimeMillis;
    return true;
  }

  void onCreated(TrackState state, long clusterTimeMillis) {
    newTracksById.put(state.id(), new NewTrack(getSource(state), clusterTimeMillis));
  }

  void onUpdated(TrackState previous, TrackState state) {
    if (canBeFirstVersion(previous) && newTracksById.remove(state.id()) == null) {
      SingleReportTracks overdue = overdueById.remove(state.id());
      if (overdue != null) {
        overdue.liveCount--;
        overdue.droppedCount += state.dropped() ? 1 : 0;
      }
    }
  }

  void onCollected(TrackState tombstone) {
    overdueBySource.computeIfPresent(
        getSource(tombstone),
        (source, overdue) -> {
          overdue.droppedCount = Math.max(0, overdue.droppedCount - 1);
          return overdue.liveCount + overdue.droppedCount == 0 ? null : overdue;
        });
  }

  private static String getSource(TrackState track) {
    return track.attributes().source();
  }
}

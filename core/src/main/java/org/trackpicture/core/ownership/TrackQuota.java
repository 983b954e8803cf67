package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.TrackState;

/**
 * Limits the new tracks of one shard, so that no source can take the capacity that the others need.
 * A track counts for its {@link Sources#getPrimarySource}, until its tombstone is collected. Ids
 * spread evenly over the shards that share a prefix, so a count in this shard stands for the same
 * count in each of those.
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

  private static final class NewTrack {
    private final String source;
    private final long createdAtMillis;
    private State state = State.AWAITING_REPORT;

    private NewTrack(String source, long createdAtMillis) {
      this.source = source;
      this.createdAtMillis = createdAtMillis;
    }
  }

  private enum State {
    AWAITING_REPORT,
    OVERDUE,
    UPDATED
  }

  private final ClusterSettings settings;
  private final ShardLog log;
  private final IntSupplier freePictureTrackCount;
  private final Map<String, Integer> heldCountsBySource = new HashMap<>();
  private final Map<String, Integer> overdueCountsBySource = new HashMap<>();

  /** The tracks that were created in this epoch and have had no second version. */
  private final Map<String, NewTrack> newTracksById = new HashMap<>();

  private final ArrayDeque<NewTrack> recentTracks = new ArrayDeque<>();

  TrackQuota(ClusterSettings settings, ShardLog log, IntSupplier freePictureTrackCount) {
    this.settings = settings;
    this.log = log;
    this.freePictureTrackCount = freePictureTrackCount;
    log.getTracks().forEach(track -> addCount(heldCountsBySource, getSource(track), 1));
  }

  /** Returns the limit that a new {@code track} would exceed, or null. */
  RefusalDetail.@Nullable Template findExceededLimit(TrackState track, long clusterTimeMillis) {
    while (!recentTracks.isEmpty()
        && clusterTimeMillis - recentTracks.getFirst().createdAtMillis
            > SECOND_REPORT_TIMEOUT_MILLIS) {
      NewTrack oldest = recentTracks.removeFirst();
      if (oldest.state == State.AWAITING_REPORT) {
        oldest.state = State.OVERDUE;
        addCount(overdueCountsBySource, oldest.source, 1);
      }
    }
    long siblingCount = settings.shardMap().getSiblingShardCount(track.id());
    long freeInShard = (long) settings.maxTracksPerShard() - log.getTracks().size();
    long freeInPicture = freePictureTrackCount.getAsInt();
    if (freeInShard <= 0) {
      return RefusalDetail.Template.SHARD_FULL;
    }
    if (freeInPicture <= 0) {
      return RefusalDetail.Template.PICTURE_FULL;
    }
    String source = getSource(track);
    if (overdueCountsBySource.getOrDefault(source, 0) * siblingCount
        > MAX_SINGLE_REPORT_TRACK_COUNT) {
      return RefusalDetail.Template.SINGLE_REPORT_TRACKS;
    }
    return heldCountsBySource.getOrDefault(source, 0) * siblingCount
            > MAX_HELD_TO_FREE_RATIO * Math.min(freeInShard * siblingCount, freeInPicture)
        ? RefusalDetail.Template.SOURCE_SHARE
        : null;
  }

  void onCreated(TrackState state, long clusterTimeMillis) {
    String source = getSource(state);
    NewTrack track = new NewTrack(source, clusterTimeMillis);
    newTracksById.put(state.id(), track);
    recentTracks.add(track);
    addCount(heldCountsBySource, source, 1);
  }

  void onUpdated(TrackState previous, TrackState state) {
    String source = getSource(state);
    if (!source.equals(getSource(previous))) {
      addCount(heldCountsBySource, getSource(previous), -1);
      addCount(heldCountsBySource, source, 1);
    }
    // A first version is at most 1 above the floor, so most updates need no lookup.
    NewTrack track =
        previous.version() <= log.getVersionFloor() + 1 ? newTracksById.remove(state.id()) : null;
    if (track != null) {
      if (track.state == State.OVERDUE) {
        addCount(overdueCountsBySource, track.source, -1);
      }
      track.state = State.UPDATED;
    }
  }

  void onCollected(TrackState tombstone) {
    addCount(heldCountsBySource, getSource(tombstone), -1);
  }

  private static String getSource(TrackState track) {
    return track.attributes().sources().getPrimarySource();
  }

  private static void addCount(Map<String, Integer> counts, String source, int change) {
    counts.merge(source, change, (count, added) -> count + added == 0 ? null : count + added);
  }
}

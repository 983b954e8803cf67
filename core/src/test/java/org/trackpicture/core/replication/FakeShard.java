package org.trackpicture.core.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogWriter;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

/** The saved state of one shard, as its owner and standby would hold it. */
public final class FakeShard {
  public final int shard;
  public final Map<String, TrackState> tracks = new TreeMap<>();
  public Grant grant;
  public long index;
  public long versionFloor;
  public LogWriter writer;
  public LogPosition position = LogPosition.NONE;

  /** The entries that the next standby gets with its installation. */
  public final ArrayDeque<LogEntry> tail = new ArrayDeque<>();

  private long highestVersion;

  public FakeShard(int shard) {
    this.shard = shard;
  }

  public TrackState sequenceUpdate(
      String trackId, Observation observation, Attributes attributes, boolean isDropped) {
    TrackState previous = tracks.get(trackId);
    long version =
        (previous == null || previous.dropped() ? highestVersion : previous.version()) + 1;
    TrackState state =
        new TrackState(
            trackId,
            version,
            grant.epoch(),
            grant.owner().postId(),
            observation,
            attributes,
            isDropped);
    highestVersion = Math.max(highestVersion, version);
    tracks.put(trackId, state);
    index++;
    return state;
  }

  public void collectTombstones(long maxObservationTime) {
    for (TrackState state : List.copyOf(tracks.values())) {
      if (state.dropped() && state.observation().time() < maxObservationTime) {
        versionFloor = Math.max(versionFloor, state.version());
        tracks.remove(state.id());
        index++;
      }
    }
  }

  /** Restarts the shard from {@code survivors}, as a forced recovery does. */
  public void startGeneration(List<TrackState> survivors) {
    int generation = Generations.getGeneration(index) + 1;
    index = Generations.moveToGeneration(index, generation);
    versionFloor = Generations.moveToGeneration(versionFloor, generation);
    highestVersion = Generations.moveToGeneration(highestVersion, generation);
    tracks.clear();
    for (TrackState state : survivors) {
      tracks.put(
          state.id(),
          new TrackState(
              state.id(),
              Generations.moveToGeneration(state.version(), generation),
              state.epoch(),
              state.ownerId(),
              state.observation(),
              state.attributes(),
              state.dropped()));
    }
  }
}

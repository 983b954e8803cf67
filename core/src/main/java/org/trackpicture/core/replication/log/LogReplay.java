package org.trackpicture.core.replication.log;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.track.TrackState;

/** A copy of a follower's shard and of later entries, which any thread can apply to it, once. */
public final class LogReplay {
  private final LogReader reader;
  private final List<TrackState> tombstones;
  private final List<LogEntry> entries;

  LogReplay(LogReader reader, List<TrackState> tombstones, List<LogEntry> entries) {
    this.reader = reader;
    this.tombstones = tombstones;
    this.entries = entries;
  }

  /**
   * Returns the tracks and the known tombstones after the entries. The codec does not detect a
   * wrong base, so the caller must compare a digest.
   */
  public Collection<TrackState> computeStates() {
    Map<String, TrackState> statesById = new LinkedHashMap<>();
    tombstones.forEach(state -> statesById.put(state.id(), state));
    entries.forEach(
        entry -> reader.readEntry(entry, (slot, state) -> statesById.put(state.id(), state)));
    reader.getDecoder().getStates().forEach(state -> statesById.put(state.id(), state));
    return statesById.values();
  }
}

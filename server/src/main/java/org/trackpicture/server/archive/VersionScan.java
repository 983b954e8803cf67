package org.trackpicture.server.archive;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.archive.ArchiveReader.VersionHandler;
import org.trackpicture.server.fanout.Step;

/** Follows each track's last version through the segments of one query. */
final class VersionScan {
  /** Covers the drops of ten minutes at a hundred a second. */
  private static final int MAX_DROP_COUNT = 65_536;

  private final Period period;
  private final VersionHandler handler;
  private final Map<String, TrackState> liveTracksById = new HashMap<>();

  /** The versions of the latest drops, oldest first. */
  private final Map<String, Long> dropVersionsById = new LinkedHashMap<>();

  VersionScan(Period period, VersionHandler handler) {
    this.period = period;
    this.handler = handler;
  }

  void readSegment(SegmentReader reader, boolean isAfterGap, boolean isPartial) throws IOException {
    ChunkHeader header = reader.skipChunks(period.sinceMillis(), this::recordDrop);
    if (header != null && reader.getOffset() == 0) {
      List<ShownState> picture = reader.readChunk(header);
      if (isAfterGap) {
        handleChangesInGap(picture, header.period().sinceMillis(), isPartial);
      }
      header = reader.peekHeader();
    }
    if (!isPartial) {
      liveTracksById.clear();
    }
    reader.getLiveTracks().forEach(track -> liveTracksById.put(track.id(), track));
    while (header != null && header.period().sinceMillis() <= period.untilMillis()) {
      reader.readChunk(header).forEach(state -> handleState(state, false));
      header = reader.peekHeader();
    }
  }

  /** No segment has the tombstone of a track that ended in the gap, so its last version ends it. */
  private void handleChangesInGap(
      List<ShownState> picture, long resumedAtMillis, boolean isPartial) {
    Map<String, TrackState> endedTracksById = new HashMap<>(liveTracksById);
    for (ShownState state : picture) {
      TrackState previous = endedTracksById.remove(state.track().id());
      if (previous == null || previous.version() != state.track().version()) {
        handleState(state, true);
      }
    }
    if (!isPartial && period.containsTime(resumedAtMillis)) {
      for (TrackState last : endedTracksById.values()) {
        handler.handleVersion(
            new Step(0, last.withDropped(true), last.version() - 1, last), resumedAtMillis, true);
      }
    }
  }

  private void handleState(ShownState state, boolean isAfterGap) {
    TrackState track = state.track();
    TrackState previous =
        track.dropped() ? liveTracksById.remove(track.id()) : liveTracksById.put(track.id(), track);
    long previousVersion =
        previous != null ? previous.version() : dropVersionsById.getOrDefault(track.id(), 0L);
    recordDrop(track);
    // A shard that was withheld returns with the versions from before the restart.
    if (track.version() != previousVersion && period.containsTime(state.shownAtMillis())) {
      handler.handleVersion(
          new Step(0, track, previousVersion, previous), state.shownAtMillis(), isAfterGap);
    }
  }

  private void recordDrop(TrackState track) {
    if (track.dropped()
        && dropVersionsById.put(track.id(), track.version()) == null
        && dropVersionsById.size() > MAX_DROP_COUNT) {
      dropVersionsById.remove(dropVersionsById.keySet().iterator().next());
    }
  }
}

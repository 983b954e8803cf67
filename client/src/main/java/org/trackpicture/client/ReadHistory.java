package org.trackpicture.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The tracks that a client's reads have returned, so that a later read at a lagging post returns no
 * older state. Thread-safe.
 */
final class ReadHistory {
  /** As long as posts keep tombstones by default. */
  private static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** Past this count the track that was read longest ago is forgotten. */
  private static final int MAX_TRACK_COUNT = 1_000_000;

  private record Read(Track track, long timeMillis) {}

  private final Map<String, Read> readsByTrackId = new LinkedHashMap<>();

  synchronized void replaceOlderTracks(List<Track> tracks, long nowMillis) {
    tracks.replaceAll(track -> recordTrack(track, nowMillis));
    Iterator<Read> oldestFirst = readsByTrackId.values().iterator();
    while (oldestFirst.hasNext()
        && (nowMillis - oldestFirst.next().timeMillis() > RETENTION_MILLIS
            || readsByTrackId.size() > MAX_TRACK_COUNT)) {
      oldestFirst.remove();
    }
  }

  private Track recordTrack(Track received, long nowMillis) {
    Read previous = readsByTrackId.remove(received.trackId());
    Track track = previous == null ? received : selectTrack(previous.track(), received);
    readsByTrackId.put(track.trackId(), new Read(track, nowMillis));
    return track;
  }

  private static Track selectTrack(Track previous, Track received) {
    return previous.version() == received.version() && !previous.positionHeld()
        ? received
        : TrackOrder.findSuccessor(previous, received)
            .orElseGet(() -> TrackOrder.updateAge(previous, received));
  }
}

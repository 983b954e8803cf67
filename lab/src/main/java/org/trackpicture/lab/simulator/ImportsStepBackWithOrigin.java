package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/**
 * An import's observation time falls only if that of its origin has fallen from the same time, and
 * no further.
 */
final class ImportsStepBackWithOrigin {
  /** Two clusters can round a time differently. */
  private static final long ROUNDING_MILLIS = Precision.STANDARD.toMillis(1);

  private record Track(String clusterName, String id) {}

  private record Fall(long fromMillis, long toMillis) {}

  private final Map<Track, TrackState> latestByTrack = new HashMap<>();
  private final Map<Track, Set<Fall>> fallsByTrack = new HashMap<>();

  /** Returns the part that observes one cluster. */
  Invariant createInvariant(String clusterName, Precision precision) {
    return new Invariant() {
      @Override
      public void onShown(
          SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
        recordVersion(new Track(clusterName, track.id()), track, precision);
        if (previous != null
            && track.observation().time() < previous.observation().time()
            && track.attributes().getSteppedBackAtMillis()
                > previous.attributes().getSteppedBackAtMillis()
            && !hasFallenAtOrigin(clusterName, previous, track, precision)) {
          throw new Violation(
              "ImportsStepBackWithOrigin", process + " shows " + track + " after " + previous);
        }
      }
    };
  }

  private void recordVersion(Track key, TrackState track, Precision precision) {
    TrackState latest = latestByTrack.get(key);
    if (latest == null || track.observation().time() >= latest.observation().time()) {
      latestByTrack.put(key, track);
    } else if (track.version() > latest.version()) {
      fallsByTrack
          .computeIfAbsent(key, unused -> new HashSet<>())
          .add(
              new Fall(
                  precision.toMillis(latest.observation().time()),
                  precision.toMillis(track.observation().time())));
    }
  }

  private boolean hasFallenAtOrigin(
      String clusterName, TrackState imported, TrackState next, Precision precision) {
    String origin = Scope.ofSource(imported.attributes().source()).cluster();
    long leftMillis = precision.toMillis(imported.observation().time());
    long reachedMillis = precision.toMillis(next.observation().time());
    return Stream.of(imported.id().replace(origin + ":", ""), clusterName + ":" + imported.id())
        .flatMap(id -> fallsByTrack.getOrDefault(new Track(origin, id), Set.of()).stream())
        .anyMatch(
            fall ->
                fall.toMillis() < leftMillis + ROUNDING_MILLIS
                    && fall.toMillis() - ROUNDING_MILLIS <= reachedMillis
                    && leftMillis - ROUNDING_MILLIS < fall.fromMillis());
  }
}

package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.TrackState;

/** An import's observation time falls only if that of its origin has fallen. */
final class ImportsStepBackWithOrigin {
  private record Track(String clusterName, String id) {}

  private final Map<Track, TrackState> latestByTrack = new HashMap<>();
  private final Set<Track> fallenTracks = new HashSet<>();

  /** Returns the part that observes one cluster. */
  Invariant createInvariant(String clusterName) {
    return new Invariant() {
      @Override
      public void onShown(
          SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
        recordVersion(new Track(clusterName, track.id()), track);
        if (previous != null
            && track.observation().time() < previous.observation().time()
            && track.attributes().getSteppedBackAtMillis()
                > previous.attributes().getSteppedBackAtMillis()
            && !hasFallenAtOrigin(clusterName, previous)) {
          throw new Violation(
              "ImportsStepBackWithOrigin", process + " shows " + track + " after " + previous);
        }
      }
    };
  }

  private void recordVersion(Track key, TrackState track) {
    TrackState latest = latestByTrack.get(key);
    if (latest == null || track.observation().time() >= latest.observation().time()) {
      latestByTrack.put(key, track);
    } else if (track.version() > latest.version()) {
      fallenTracks.add(key);
    }
  }

  private boolean hasFallenAtOrigin(String clusterName, TrackState imported) {
    String origin = Scope.ofSource(imported.attributes().source()).cluster();
    return fallenTracks.contains(new Track(origin, imported.id().replace(origin + ":", "")))
        || fallenTracks.contains(new Track(origin, clusterName + ":" + imported.id()));
  }
}

package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.TrackState;

/** Each live version shows the view of the facts that it carries, and of nothing else. */
final class ViewFollowsFromFacts implements Invariant {
  private final ClusterSettings settings;
  private final Map<String, Long> checkedVersionsByTrackId = new HashMap<>();

  ViewFollowsFromFacts(ClusterSettings settings) {
    this.settings = settings;
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    if (track.dropped()
        || Objects.equals(
            checkedVersionsByTrackId.put(track.id(), track.version()), track.version())) return;
    TrackView view = TrackView.computeView(TrackFacts.deriveFacts(track, settings), settings);
    if (!view.equals(track.attributes().view()))
      throw createViolation(process + " shows " + track + ", whose facts give " + view);
  }
}

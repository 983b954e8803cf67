package org.trackpicture.core.merge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.ShownAlert;
import org.trackpicture.core.track.TrackState;

/**
 * Remembers since when a post shows each saved alert. Every attempt of an operator's drop thus
 * lists what was shown when it was decided, and nothing that has arrived since.
 */
public final class ShownAlerts {
  private final LongSupplier clusterTimeMillis;
  private final Map<String, Map<ShownAlert, Long>> shownMillisByTrack;

  /** If the empty {@code shownMillisByTrack} is a concurrent map, other threads can read. */
  public ShownAlerts(
      LongSupplier clusterTimeMillis, Map<String, Map<ShownAlert, Long>> shownMillisByTrack) {
    this.shownMillisByTrack = shownMillisByTrack;
    this.clusterTimeMillis = clusterTimeMillis;
  }

  /** An alias keeps its entry, because a drop from before its merge can still arrive. */
  public void onTrack(TrackState state) {
    if (state.attributes().findPrimaryId() != null) {
      return;
    }
    if (state.dropped() || !state.attributes().isAlert()) {
      shownMillisByTrack.remove(state.id());
      return;
    }
    Map<ShownAlert, Long> earlier = shownMillisByTrack.getOrDefault(state.id(), Map.of());
    Map<ShownAlert, Long> shown = new HashMap<>();
    long nowMillis = clusterTimeMillis.getAsLong();
    for (ShownAlert alert : TrackView.findLiveAlerts(state.attributes().facts().explicitFacts())) {
      shown.put(alert, Math.min(nowMillis, earlier.getOrDefault(alert, nowMillis)));
    }
    shownMillisByTrack.put(state.id(), shown);
  }

  /** Returns the alerts of {@code trackId} that were already shown at {@code timeMillis}. */
  public List<ShownAlert> findAlerts(String trackId, long timeMillis) {
    return shownMillisByTrack.getOrDefault(trackId, Map.of()).entrySet().stream()
        .filter(entry -> entry.getValue() <= timeMillis)
        .map(Map.Entry::getKey)
        .toList();
  }

  public void removeTracks(Predicate<String> idFilter) {
    shownMillisByTrack.keySet().removeIf(idFilter);
  }
}

package org.trackpicture.server.report;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.ShownAlert;

/** A distress signal whose alert has not ended. */
public record LiveSignal(Distress distress, long statedAtMillis) {
  /**
   * Returns the latest one that {@code source} has raised, or null. A track shows only one
   * emergency, which can hide it.
   */
  public static @Nullable LiveSignal findSignal(Attributes attributes, String source) {
    for (Alert alert : attributes.alerts()) {
      Distress distress = Distress.fromDetail(alert.detail());
      if (distress != null && alert.source().equals(source)) {
        return new LiveSignal(distress, alert.statedAtMillis());
      }
    }
    if (!attributes.isAlert()) {
      return null;
    }
    List<ShownAlert> liveAlerts = TrackView.findLiveAlerts(attributes.facts().explicitFacts());
    LiveSignal latest = null;
    for (Event event : attributes.getEvents()) {
      Distress distress = Distress.fromDetail(event.content().detail());
      long statedAtMillis = event.getStatedAtMillis();
      if (distress != null
          && liveAlerts.contains(new ShownAlert(AlertKind.EMERGENCY, source, statedAtMillis))) {
        latest = new LiveSignal(distress, statedAtMillis);
      }
    }
    return latest;
  }
}

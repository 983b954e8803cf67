package org.trackpicture.lab.analysis;

import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryHeader;

/**
 * What every check of one run shares.
 *
 * @param clockErrorMillis bound on the difference between any two agents' clocks
 */
record CheckContext(
    History history,
    FaultTimeline faults,
    PostHealth health,
    Merges merges,
    Violations violations,
    int clockErrorMillis) {
  static CheckContext create(History history, int clockErrorMillis) {
    FaultTimeline faults =
        new FaultTimeline(history.run(), history.getEvents(Event.FaultApplied.class));
    return new CheckContext(
        history,
        faults,
        new PostHealth(history.run().lab(), faults),
        new Merges(history),
        new Violations(),
        clockErrorMillis);
  }

  HistoryHeader.Run getRun() {
    return history.run();
  }

  String getPostName(int postIndex) {
    return getRun().getPostName(postIndex);
  }
}

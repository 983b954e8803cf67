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
    AliasTombstones aliasTombstones,
    Violations violations,
    int clockErrorMillis) {
  static CheckContext create(History history, int clockErrorMillis) {
    FaultTimeline faults =
        new FaultTimeline(history.run(), history.getEvents(Event.FaultApplied.class));
    Merges merges = new Merges(history);
    return new CheckContext(
        history,
        faults,
        new PostHealth(history.run().lab(), faults),
        merges,
        new AliasTombstones(history, merges),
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

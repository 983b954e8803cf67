package org.trackpicture.server.feed;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;

/**
 * The uids of one track under which a TAK client shows alerts that only an event can end: the
 * track's own uid if that raises a warning, and the uid of each further alert.
 *
 * @param mask has the bit of each further kind's ordinal. An emergency is never a further alert, so
 *     its bit stands for the track's own uid.
 */
record CotAlertUids(int mask) {
  static final CotAlertUids NONE = new CotAlertUids(0);

  private static final int OWN_UID_BIT = 1 << AlertKind.EMERGENCY.ordinal();

  static CotAlertUids findShown(@Nullable TrackState track) {
    return track == null || track.dropped() || !track.attributes().isAlert()
        ? NONE
        : fromKinds(track.attributes().alerts().stream().map(Alert::kind).toList());
  }

  /** Returns those that any earlier state of {@code track} can have had. */
  static CotAlertUids findPossible(TrackState track) {
    List<AlertKind> kinds =
        EncodingContext.hasLostAlias(track)
            ? List.of(AlertKind.values())
            : track.attributes().getEvents().stream()
                .filter(Event::isAlert)
                .map(event -> Objects.requireNonNull(event.key().kind()))
                .distinct()
                .sorted()
                .toList();
    boolean hadWarning = kinds.stream().anyMatch(CotTrackEvent::raisesWarning);
    return new CotAlertUids(fromKinds(kinds).mask | (hadWarning ? OWN_UID_BIT : 0));
  }

  /** {@code kinds} has the most severe one first. */
  private static CotAlertUids fromKinds(List<AlertKind> kinds) {
    int mask = !kinds.isEmpty() && CotTrackEvent.raisesWarning(kinds.get(0)) ? OWN_UID_BIT : 0;
    for (int index = 1; index < kinds.size(); index++) {
      mask |= 1 << kinds.get(index).ordinal();
    }
    return new CotAlertUids(mask);
  }

  CotAlertUids addUids(CotAlertUids other) {
    return new CotAlertUids(mask | other.mask);
  }

  CotAlertUids removeUids(CotAlertUids other) {
    return new CotAlertUids(mask & ~other.mask);
  }

  boolean isEmpty() {
    return mask == 0;
  }

  boolean hasOwnUid() {
    return (mask & OWN_UID_BIT) != 0;
  }

  List<AlertKind> listFurtherKinds() {
    return Arrays.stream(AlertKind.values())
        .filter(kind -> (mask & ~OWN_UID_BIT & (1 << kind.ordinal())) != 0)
        .toList();
  }
}

package org.trackpicture.server.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Description;
import org.trackpicture.server.feed.SbsAddress.Aircraft;
import org.trackpicture.server.report.Distress;

/**
 * The distress signals of one SBS line. If several aircraft can have sent it, a signal is raised
 * for each and a denial ends none, and those alerts are marked as uncertain.
 */
record SbsSignals(
    DistressSignals signals, SbsValues values, long timeMillis, boolean isDated, FeedSink sink) {

  @Nullable Distress findDistress() {
    Distress squawked = Distress.fromSquawk(values.squawk());
    return squawked == null && Boolean.TRUE.equals(values.hasEmergencyFlag())
        ? Distress.GENERAL
        : squawked;
  }

  boolean hasSignal(String trackId) {
    return signals.getSignal(trackId, sink) != null;
  }

  /** {@code isLocated} says that the line's own position has selected {@code senders}. */
  void reportSignals(SbsAddress address, List<Aircraft> senders, boolean isLocated) {
    Distress distress = findDistress();
    if (distress == null) {
      for (String trackId : address.getTrackIds(senders)) {
        if (deniesSignal(trackId) && senders.size() > 1) {
          signals.markSignal(trackId, timeMillis, SbsAddress.LIVE_MILLIS, sink);
        } else if (deniesSignal(trackId)) {
          reportSignal(trackId, null);
        }
      }
      return;
    }
    for (Aircraft sender : senders) {
      if (!hasSignal(address.getTrackId(sender))) {
        sender.signalSinceMillis = 0;
      }
    }
    if (senders.size() > 1) {
      reportSharedSignal(address, senders, distress);
      return;
    }
    for (Aircraft sender : senders) {
      if (isLocated || sender.signalSinceMillis == 0) {
        sender.signalSinceMillis = isLocated ? 1 : timeMillis;
      }
    }
    reportSignal(address.getTrackIds(senders).get(0), distress);
  }

  private void reportSharedSignal(SbsAddress address, List<Aircraft> senders, Distress distress) {
    List<String> knownIds =
        senders.stream()
            .filter(sender -> isKnownSender(sender, senders))
            .map(address::getTrackId)
            .toList();
    List<String> continuedIds =
        knownIds.stream()
            .filter(id -> distress == Distress.GENERAL || signals.getSignal(id, sink) == distress)
            .toList();
    if (!continuedIds.isEmpty()) {
      continuedIds.forEach(trackId -> reportSignal(trackId, distress));
      return;
    }
    for (String trackId : address.getTrackIds(senders)) {
      if (!knownIds.contains(trackId)) {
        // Two aircraft's different signals must not replace each other in every line.
        Distress active = signals.getSignal(trackId, sink);
        reportSignal(trackId, active != null ? active : distress);
        signals.markSignal(trackId, timeMillis, 0, sink);
      }
    }
  }

  /** Another aircraft's first squawks can precede its first position. */
  private static boolean isKnownSender(Aircraft sender, List<Aircraft> senders) {
    return sender.signalSinceMillis != 0
        && senders.stream()
            .allMatch(
                other ->
                    other == sender
                        || other.getFirstMillis() - sender.signalSinceMillis
                            >= SbsAddress.LIVE_MILLIS);
  }

  /**
   * Some decoders clear the flag in every line without a squawk, so that ends no emergency squawk.
   */
  private boolean deniesSignal(String trackId) {
    return Distress.isStatedBySquawk(values.squawk())
        || (values.hasEmergencyFlag() != null
            && signals.getSignal(trackId, sink) == Distress.GENERAL);
  }

  private void reportSignal(String trackId, @Nullable Distress distress) {
    Description description = SbsDecoder.describeAircraft(trackId, values.squawk());
    signals.reportSignal(trackId, distress, description, timeMillis, isDated, sink);
  }
}

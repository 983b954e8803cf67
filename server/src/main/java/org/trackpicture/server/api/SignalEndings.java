package org.trackpicture.server.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.LiveSignal;
import org.trackpicture.server.report.SensorReport;

/** Ends each distress signal of one source that a record of one request denies. */
final class SignalEndings {
  /** A record that raises {@code distress}, or if that is null, can deny a signal. */
  private record Statement(
      int index,
      String trackId,
      long timeMillis,
      @Nullable Distress distress,
      boolean hasSquawk,
      boolean hasState) {}

  private final FanOut fanOut;
  private final String source;

  /** What the picture showed before the request, for each track of {@link #statements}. */
  private final Map<String, @Nullable LiveSignal> shownSignalsByTrack = new HashMap<>();

  /** The tracks without a saved signal. A refused one ends only in the contact. */
  private final Set<String> unsavedIds = new HashSet<>();

  private final List<Statement> statements = new ArrayList<>();

  SignalEndings(FanOut fanOut, String source) {
    this.fanOut = fanOut;
    this.source = source;
  }

  /** {@code hasState} says that the record has an emergency state or a navigational status. */
  void addRecord(int index, SensorReport report, boolean hasState) {
    // An ordinary report, such as those of the command feed, can repeat an emergency squawk.
    String squawk = report.description().squawk();
    boolean hasSquawk = Distress.isStatedBySquawk(squawk) && Distress.fromSquawk(squawk) == null;
    Distress stated = Distress.fromAlert(report);
    if (stated == null && !hasSquawk && !hasState) {
      return;
    }
    String trackId = report.trackId();
    if (!shownSignalsByTrack.containsKey(trackId)) {
      LiveSignal shown = findShownSignal(trackId);
      if (shown == null && stated == null) {
        return;
      }
      shownSignalsByTrack.put(trackId, shown);
    }
    statements.add(
        new Statement(index, trackId, report.observedAtMillis(), stated, hasSquawk, hasState));
  }

  private @Nullable LiveSignal findShownSignal(String trackId) {
    LiveSignal saved =
        LiveSignal.findSignal(fanOut.getMarkedTracks().getAttributes(trackId), source);
    TrackState contact = saved == null ? fanOut.getLocalContacts().findAlertedTrack(trackId) : null;
    if (contact == null) {
      return saved;
    }
    unsavedIds.add(trackId);
    return LiveSignal.findSignal(contact.attributes(), source);
  }

  boolean hasSignals() {
    return !statements.isEmpty();
  }

  /**
   * Returns the cancellations by the index of their record. The records that {@code results} refuse
   * neither raise nor deny a signal. A signal that only a contact has is ended there.
   */
  Map<Integer, Request> getCancellations(List<Result> results) {
    Map<String, @Nullable LiveSignal> signalsByTrack = new HashMap<>(shownSignalsByTrack);
    Map<Integer, Request> cancellationsByIndex = new TreeMap<>();
    for (Statement statement : statements) {
      String trackId = statement.trackId();
      long timeMillis = statement.timeMillis();
      LiveSignal signal = signalsByTrack.get(trackId);
      if (results.get(statement.index()) instanceof Result.Refused
          || (signal != null && timeMillis <= signal.statedAtMillis())) {
        continue;
      }
      if (statement.distress() != null) {
        unsavedIds.remove(trackId);
        signalsByTrack.put(trackId, new LiveSignal(statement.distress(), timeMillis));
      } else if (signal != null
          && (signal.distress().isSquawk() ? statement.hasSquawk() : statement.hasState())) {
        signalsByTrack.remove(trackId);
        Request cancellation =
            Request.Withdrawal.createCancellation(trackId, source, timeMillis, AlertKind.EMERGENCY);
        if (unsavedIds.contains(trackId)) {
          fanOut.getLocalContacts().addAcceptedRequests(List.of(cancellation));
        } else {
          cancellationsByIndex.put(statement.index(), cancellation);
        }
      }
    }
    return cancellationsByIndex;
  }
}

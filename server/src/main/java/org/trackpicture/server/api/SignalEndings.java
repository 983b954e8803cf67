package org.trackpicture.server.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.fanout.MarkedTracks;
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

  private final MarkedTracks markedTracks;
  private final String source;

  /** What the picture showed before the request, for each track of {@link #statements}. */
  private final Map<String, @Nullable LiveSignal> shownSignalsByTrack = new HashMap<>();

  private final List<Statement> statements = new ArrayList<>();

  SignalEndings(MarkedTracks markedTracks, String source) {
    this.markedTracks = markedTracks;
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
      LiveSignal shown = LiveSignal.findSignal(markedTracks.getAttributes(trackId), source);
      if (shown == null && stated == null) {
        return;
      }
      shownSignalsByTrack.put(trackId, shown);
    }
    statements.add(
        new Statement(index, trackId, report.observedAtMillis(), stated, hasSquawk, hasState));
  }

  boolean hasSignals() {
    return !statements.isEmpty();
  }

  /**
   * Returns the cancellations by the index of their record. The records that {@code results} refuse
   * neither raise nor deny a signal.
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
        signalsByTrack.put(trackId, new LiveSignal(statement.distress(), timeMillis));
      } else if (signal != null
          && (signal.distress().isSquawk() ? statement.hasSquawk() : statement.hasState())) {
        signalsByTrack.remove(trackId);
        cancellationsByIndex.put(
            statement.index(),
            Request.Withdrawal.createCancellation(
                trackId, source, timeMillis, AlertKind.EMERGENCY));
      }
    }
    return cancellationsByIndex;
  }
}

package org.trackpicture.server.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.fanout.MarkedTracks;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.SensorReport;

/** Ends each distress signal of one source that a record of one request denies. */
final class SignalEndings {
  private record Signal(Distress distress, long statedAtMillis) {}

  private final MarkedTracks markedTracks;
  private final String source;

  /** The signals that the request has raised or ended so far. An ended one is null. */
  private final Map<String, @Nullable Signal> signalsByTrack = new HashMap<>();

  private final Map<Integer, Request> cancellationsByIndex = new TreeMap<>();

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
    long timeMillis = report.observedAtMillis();
    Signal signal =
        signalsByTrack.containsKey(trackId)
            ? signalsByTrack.get(trackId)
            : findShownSignal(trackId);
    if (signal != null && timeMillis <= signal.statedAtMillis()) {
      return;
    }
    if (stated != null) {
      signalsByTrack.put(trackId, new Signal(stated, timeMillis));
    } else if (signal != null && (signal.distress().isSquawk() ? hasSquawk : hasState)) {
      signalsByTrack.put(trackId, null);
      cancellationsByIndex.put(
          index,
          Request.Withdrawal.createCancellation(trackId, source, timeMillis, AlertKind.EMERGENCY));
    }
  }

  private @Nullable Signal findShownSignal(String trackId) {
    for (Alert alert : markedTracks.getAttributes(trackId).alerts()) {
      Distress distress = Distress.fromDetail(alert.detail());
      if (distress != null && alert.source().equals(source)) {
        return new Signal(distress, alert.statedAtMillis());
      }
    }
    return null;
  }

  /** Omits the records that {@code results} refuse, because those must change nothing. */
  List<Request> getCancellations(List<Result> results) {
    return cancellationsByIndex.entrySet().stream()
        .filter(entry -> !(results.get(entry.getKey()) instanceof Result.Refused))
        .map(Map.Entry::getValue)
        .toList();
  }
}

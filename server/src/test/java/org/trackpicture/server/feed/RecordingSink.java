package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;

/** Decodes messages, and records reports as values and everything else as text. */
final class RecordingSink implements FeedSink {
  /** 2027-01-15T08:00:00Z. */
  static final long NOW_MILLIS = 1_800_000_000_000L;

  final List<SensorReport> reports = new ArrayList<>();
  final List<String> others = new ArrayList<>();
  final Map<String, LastPosition> alertPositionsById = new HashMap<>();
  boolean lacksEmergency;
  boolean needsFrequentAlerts;
  private final FeedDecoder decoder;

  RecordingSink(FeedProtocol protocol) {
    decoder = protocol.createDecoder(TimeParser.DEFAULT, "cluster");
  }

  void decodeAt(long offsetMillis, String... messages) {
    for (String message : messages) {
      decoder.decodeMessage(message, "source", NOW_MILLIS + offsetMillis, this);
    }
  }

  @Override
  public void onReport(SensorReport report, boolean isDated) {
    reports.add(report);
  }

  @Override
  public void onName(String trackId, String label) {
    others.add("name " + trackId + " " + label);
  }

  @Override
  public void onDelete(String trackId, long timeMillis, boolean drops) {
    others.add((drops ? "delete " : "withdraw ") + trackId);
  }

  @Override
  public void onCancellation(
      String trackId, @Nullable AlertKind kind, long timeMillis, boolean isDated) {
    others.add("cancel " + trackId + (kind == null ? "" : " " + kind));
  }

  @Override
  public void onInvalid(String detail) {
    others.add("invalid " + detail);
  }

  @Override
  public void onEvent(String event) {
    others.add(event);
  }

  @Override
  public boolean lacksEmergency(String trackId) {
    return lacksEmergency;
  }

  @Override
  public @Nullable LastPosition findAlertPosition(String trackId) {
    return alertPositionsById.get(trackId);
  }

  @Override
  public boolean needsFrequentAlerts() {
    return needsFrequentAlerts;
  }
}

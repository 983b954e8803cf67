package org.trackpicture.cli.feed;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.server.feed.FeedSink;
import org.trackpicture.server.report.SensorReport;

/** Adds a message's position in the file to its errors. */
record PositionedSink(FeedSink sink, String position) implements FeedSink {
  @Override
  public void onReport(SensorReport report, boolean isDated) {
    sink.onReport(report, isDated);
  }

  @Override
  public void onName(String trackId, String label) {
    sink.onName(trackId, label);
  }

  @Override
  public void onDatedName(String trackId, String label, long timeMillis) {
    sink.onDatedName(trackId, label, timeMillis);
  }

  @Override
  public void onDelete(String trackId, long timeMillis, boolean drops) {
    sink.onDelete(trackId, timeMillis, drops);
  }

  @Override
  public void onCancellation(
      String trackId, @Nullable AlertKind kind, long timeMillis, boolean isDated) {
    sink.onCancellation(trackId, kind, timeMillis, isDated);
  }

  @Override
  public void onInvalid(String detail) {
    sink.onInvalid(position + ": " + detail);
  }

  @Override
  public void onValueOmitted(String detail) {
    sink.onValueOmitted(position + ": " + detail);
  }

  @Override
  public void onEvent(String event) {
    sink.onEvent(event);
  }

  @Override
  public boolean canBeLive() {
    return sink.canBeLive();
  }

  @Override
  public boolean needsFrequentAlerts() {
    return sink.needsFrequentAlerts();
  }
}

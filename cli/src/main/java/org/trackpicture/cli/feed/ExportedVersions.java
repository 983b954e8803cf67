package org.trackpicture.cli.feed;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.server.feed.FeedSink;
import org.trackpicture.server.report.ExportedValues;
import org.trackpicture.server.report.SensorReport;

/**
 * Turns the versions of one export into the requests that lead from each to the next. A version is
 * a state, so only its difference from the previous one says that an alert or a track has ended.
 */
final class ExportedVersions {
  /** What the requests so far have made of one track. */
  private static final class Copy {
    private final Map<AlertKind, String> alertTypesByKind = new EnumMap<>(AlertKind.class);
    private long observedAtMillis = Long.MIN_VALUE;

    /** Several versions share one observation, and their requests must still have an order. */
    private long lastRequestMillis = Long.MIN_VALUE;

    private @Nullable String droppedAt;
    private Description description = Description.NONE;
    private boolean isWithdrawn;

    /** The last version, if its label is withheld: no report could end it after a revert. */
    private @Nullable SensorReport labelledReport;

    private long takeNextMillis() {
      lastRequestMillis = Math.max(lastRequestMillis + 1, observedAtMillis);
      return lastRequestMillis;
    }
  }

  private static final List<Field> RETRACTABLE_FIELDS =
      List.of(Field.EXERCISE, Field.MARKING, Field.TEAM, Field.ROLE);

  private final FeedSink sink;
  private final Map<String, Copy> copiesById = new HashMap<>();

  ExportedVersions(FeedSink sink) {
    this.sink = sink;
  }

  void addVersion(SensorReport report, ExportedValues values) {
    Copy copy = copiesById.computeIfAbsent(report.trackId(), id -> new Copy());
    Description stated = retractEndedValues(copy.description, report.description());
    copy.description = report.description();
    copy.labelledReport = null;
    if (values.isDropped()) {
      endTrack(report.trackId(), copy, copiesById.get(values.getText("merged_into")));
      return;
    }
    // Only the reuse of an id gives a live track another time of its last drop.
    boolean startsTrack =
        copy.droppedAt != null && !copy.droppedAt.equals(values.getText("dropped_at"));
    copy.droppedAt = values.getText("dropped_at");
    Map<AlertKind, String> alertTypes = findAlertTypes(report, values);
    cancelAlerts(report.trackId(), copy, startsTrack ? Map.of() : alertTypes);
    if (values.hasOnlyAmendedLabel() && !values.isWithdrawn()) {
      copy.labelledReport = report;
      stated = stated.withValue(Field.LABEL, null);
    }
    SensorReport restated = report.withDescription(stated);
    submitPosition(restated, copy, startsTrack);
    alertTypes.forEach(
        (kind, cotType) -> {
          if (!cotType.equals(copy.alertTypesByKind.put(kind, cotType))) {
            submitAlert(restated, cotType, copy.takeNextMillis());
          }
        });
    if (values.isWithdrawn() && !copy.isWithdrawn) {
      sink.onDelete(report.trackId(), copy.takeNextMillis(), false);
    }
    copy.isWithdrawn = values.isWithdrawn();
  }

  /** Call it after the last version. */
  void submitAmendedLabels() {
    for (Copy copy : copiesById.values()) {
      if (copy.labelledReport != null) {
        submitPosition(copy.labelledReport, copy, false);
      }
    }
  }

  /** A report that omits a value keeps it, so each that has ended is retracted. */
  private static Description retractEndedValues(Description previous, Description next) {
    Description stated = next;
    for (Field field : RETRACTABLE_FIELDS) {
      if (previous.getValue(field) != null && next.getValue(field) == null) {
        stated = stated.withValue(field, field == Field.EXERCISE ? (Object) false : "");
      }
    }
    return stated;
  }

  /** An export of 0.4.0 has only the most severe alert, in {@code cot_type}. */
  private static Map<AlertKind, String> findAlertTypes(SensorReport report, ExportedValues values) {
    Map<AlertKind, String> typesByKind = new EnumMap<>(AlertKind.class);
    String shownType = Objects.requireNonNullElse(report.description().cotType(), "");
    for (String cotType : values.getAlertTypes()) {
      addAlertType(cotType, typesByKind);
    }
    addAlertType(shownType, typesByKind);
    return typesByKind;
  }

  private static void addAlertType(String cotType, Map<AlertKind, String> typesByKind) {
    AlertKind kind = AlertKind.fromCotType(cotType);
    if (kind != null) {
      typesByKind.put(kind, cotType);
    }
  }

  /** Ids with one address merge again by themselves, and a drop would then reach the primary. */
  private void endTrack(String trackId, Copy copy, @Nullable Copy primary) {
    cancelAlerts(trackId, copy, Map.of());
    String address = copy.description.icaoAddress();
    boolean mergesAgain =
        primary != null && address != null && address.equals(primary.description.icaoAddress());
    if (copy.droppedAt != null && !mergesAgain) {
      sink.onDelete(trackId, copy.takeNextMillis(), true);
    }
    copy.droppedAt = null;
    copy.isWithdrawn = false;
  }

  private void cancelAlerts(String trackId, Copy copy, Map<AlertKind, String> remainingTypes) {
    for (AlertKind kind : AlertKind.values()) {
      if (!remainingTypes.containsKey(kind) && copy.alertTypesByKind.remove(kind) != null) {
        sink.onCancellation(trackId, kind, copy.takeNextMillis(), true);
      }
    }
  }

  private void submitPosition(SensorReport report, Copy copy, boolean startsTrack) {
    copy.observedAtMillis = report.observedAtMillis();
    if (report.isAlert() && report.latitudeDegrees() == 0 && report.longitudeDegrees() == 0) {
      return;
    }
    SensorReport position = report.withTime(copy.takeNextMillis());
    if (report.isAlert()) {
      position = position.withDescription(report.description().withValue(Field.COT_TYPE, null));
    }
    sink.onReport(
        startsTrack ? position.withQuality(position.quality().withNewTrack()) : position, true);
  }

  /** An alert without a fix is raised at the position of its track. */
  private void submitAlert(SensorReport report, String cotType, long timeMillis) {
    Description description = report.description().withValue(Field.COT_TYPE, cotType);
    SensorReport alert =
        new SensorReport(
            report.trackId(),
            timeMillis,
            0,
            0,
            Double.NaN,
            Double.NaN,
            Double.NaN,
            null,
            null,
            null);
    sink.onReport(
        alert
            .withDescription(description)
            .withQuality(alert.quality().withValidity(report.quality().validitySeconds())),
        true);
  }
}

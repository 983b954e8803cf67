package org.trackpicture.server.report;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Quality;

/** Builds the reports of one layout, one record at a time. A record keeps its first error. */
final class ReportBuilder {
  private static final int MAX_VALIDITY_SECONDS = Integer.MAX_VALUE;

  /** Every record of a large body can carry this list in its error. */
  private static final int MAX_LISTED_NAME_COUNT = 4;

  private enum AltitudeReference {
    GEOMETRIC,
    PRESSURE
  }

  private final RecordLayout layout;
  private final Dialect dialect;
  private final IgnoredNames ignoredNames;
  private final RecordValues values;
  private final @Nullable String layoutError;
  private @Nullable String error;
  private long positionAgeMillis;

  ReportBuilder(RecordLayout layout, InputContext context) {
    this.layout = layout;
    dialect = layout.getDialect();
    ignoredNames = context.ignoredNames();
    values = new RecordValues(layout, context);
    layoutError = layout.getDuplicateError();
    layout.getIgnoredNames().forEach(ignoredNames::addName);
  }

  RecordLayout getLayout() {
    return layout;
  }

  /** Returns the values of the current record, for the reader to fill. */
  RecordValues getValues() {
    return values;
  }

  /** See {@link ReportReader#getPositionAgeMillis}. */
  long getPositionAgeMillis() {
    return positionAgeMillis;
  }

  void addError(@Nullable String message) {
    if (error == null) {
      error = message;
    }
  }

  /** Ends the record. {@code positionName} and {@code position} locate it, as in "line 7". */
  ParsedReport buildReport(String positionName, long position) {
    addError(layoutError);
    String trackId = values.getText(ReportField.TRACK_ID);
    String feedEvent = null;
    try {
      if (error != null) {
        throw new InvalidReportException(error);
      }
      if (trackId == null) {
        throw createMissingError(ReportField.TRACK_ID);
      }
      trackId = dialect.parseTrackId(trackId);
      double latitude = Hemispheres.readCoordinate(values, ReportField.LAT);
      double longitude = Hemispheres.readCoordinate(values, ReportField.LON);
      if (dialect.lacksPosition(latitude, longitude)) {
        feedEvent = "without_position";
        throw new InvalidReportException("the position is not available");
      }
      if (Dialect.isFixedStation(values.getText(ReportField.STATION_TYPE))) {
        feedEvent = "ignored";
        throw new InvalidReportException("a base station or an aid to navigation is not a track");
      }
      return createReport(trackId, latitude, longitude);
    } catch (InvalidReportException exception) {
      String cause = addSourceName(String.valueOf(exception.getMessage()));
      return new ParsedReport.Invalid(
          trackId, positionName + " " + position + ": " + cause, feedEvent);
    } finally {
      values.clearValues();
      error = null;
    }
  }

  private SensorReport createReport(String trackId, double latitude, double longitude) {
    long observedAtMillis = readObservationTime();
    if (Double.isNaN(latitude) || Double.isNaN(longitude)) {
      throw createMissingError(Double.isNaN(latitude) ? ReportField.LAT : ReportField.LON);
    }
    double altitude = Double.NaN;
    boolean isPressureAltitude = false;
    for (ReportField field : ReportField.ALTITUDES) {
      if (Double.isNaN(altitude)) {
        altitude = values.readNumber(field);
        isPressureAltitude = isPressureAltitude(field) && !Double.isNaN(altitude);
      } else {
        values.ignoreValue(field);
      }
    }
    return new SensorReport(
        trackId,
        observedAtMillis,
        latitude,
        longitude,
        altitude,
        values.readNumber(ReportField.SPEED_MPS),
        values.readNumber(ReportField.COURSE_DEG),
        readDescription(trackId),
        readQuality(isPressureAltitude));
  }

  /** A snapshot repeats an aircraft's last position, which must not look fresh. */
  private long readObservationTime() {
    if (!values.hasValue(ReportField.OBSERVED_AT)) {
      throw createMissingError(ReportField.OBSERVED_AT);
    }
    long recordedAtMillis = values.readTime(ReportField.OBSERVED_AT);
    // Math.round gives 0 for NaN.
    long observedAtMillis =
        values.hasValue(ReportField.POSITION_TIME)
            ? values.readTime(ReportField.POSITION_TIME)
            : recordedAtMillis - Math.round(1000 * values.readNumber(ReportField.POSITION_AGE_S));
    positionAgeMillis = Math.max(0, recordedAtMillis - observedAtMillis);
    return observedAtMillis;
  }

  private boolean isPressureAltitude(ReportField field) {
    String reference = values.getText(ReportField.ALT_REFERENCE);
    return (field == ReportField.ALT_M && reference != null)
        ? ReportFields.parseEnum("alt_reference", reference, AltitudeReference.values())
            == AltitudeReference.PRESSURE
        : field == ReportField.PRESSURE_ALT_M;
  }

  private Description readDescription(String trackId) {
    Domain domain = ValueSpellings.parseDomain(values.getText(ReportField.DOMAIN));
    return CotTypes.completeDescription(
        new Description(
            domain == null ? dialect.getDomain(values.getText(ReportField.STATION_TYPE)) : domain,
            ValueSpellings.parseAffiliation(values.getText(ReportField.AFFILIATION)),
            dialect.getLabel(values.getText(ReportField.LABEL), trackId),
            values.getText(ReportField.COT_TYPE)));
  }

  private Quality readQuality(boolean isPressureAltitude) {
    if (!isPressureAltitude && !values.hasAnyValue(ReportField.ACCURACY_M, ReportField.UNDATED)) {
      return Quality.NONE;
    }
    return new Quality(
        new Accuracy(
            readInRange(ReportField.ACCURACY_M, ReportFields.MAX_ACCURACY),
            readInRange(ReportField.ALT_ACCURACY_M, ReportFields.MAX_ACCURACY),
            readInRange(ReportField.SPEED_ACCURACY_MPS, ReportFields.MAX_ACCURACY),
            readInRange(ReportField.COURSE_ACCURACY_DEG, 360)),
        // The cast gives 0, which means not stated, for NaN.
        (int) Math.ceil(readInRange(ReportField.VALID_S, MAX_VALIDITY_SECONDS)),
        isPressureAltitude,
        ValueSpellings.parseBoolean("undated", values.getText(ReportField.UNDATED)),
        readCotDetail(),
        Math.max(
            1, (int) Math.ceil(readInRange(ReportField.REPLAY_SPEED, Quality.MAX_REPLAY_SPEED))));
  }

  private String readCotDetail() {
    String detail = values.getText(ReportField.COT_DETAIL);
    if (detail == null) {
      return "";
    }
    String type = values.getText(ReportField.COT_TYPE);
    if (type == null || !Attributes.isAlertType(type)) {
      throw new InvalidReportException("cot_detail", detail, "needs the cot_type of an alert");
    }
    return CotAlertDetail.normalizeElements(detail);
  }

  private double readInRange(ReportField field, long maximum) {
    double value = values.readNumber(field);
    return Double.isNaN(value)
        ? value
        : ReportFields.checkRange(field.publicName, value, 0, maximum);
  }

  private InvalidReportException createMissingError(ReportField field) {
    String message = field.publicName + " is missing";
    List<String> names = ignoredNames.getNames();
    if (layout.isHeader() || names.isEmpty()) {
      return new InvalidReportException(message);
    }
    return new InvalidReportException(
        "%s; if an ignored key (%s%s) holds it, %s"
            .formatted(
                message,
                String.join(", ", names.stream().limit(MAX_LISTED_NAME_COUNT).toList()),
                names.size() > MAX_LISTED_NAME_COUNT ? ", ..." : "",
                ColumnMapping.describeOption("KEY", field.publicName)));
  }

  /** A message begins with the API's name of its field, which the sender may not have used. */
  private String addSourceName(String message) {
    for (RecordLayout.Source source : layout.getSources()) {
      ReportField field = source.column().field();
      String apiName =
          (ReportField.ALTITUDES.contains(field) ? ReportField.ALT_M : field).publicName;
      if (message.startsWith(apiName + " ")
          && values.hasValue(field)
          && !Objects.equals(message, layoutError)) {
        return source.name().equals(apiName)
            ? message
            : message + " (read from " + layout.describeSource(source) + ")";
      }
    }
    return message;
  }
}

package org.trackpicture.server.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;

/** Builds the reports of one layout, one record at a time. A record keeps its first error. */
final class ReportBuilder {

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
  private final RecordQualifiers qualifiers;
  private final OptionalValues inputOptionalValues;

  /** The causes of the current record's omissions, which count only if it becomes a report. */
  private final List<String> omissions = new ArrayList<>();

  private final OptionalValues optional = new OptionalValues(omissions::add);
  private final @Nullable String layoutError;
  private @Nullable String error;
  private long positionAgeMillis;
  private boolean hasSignalState;

  ReportBuilder(RecordLayout layout, InputContext context) {
    this.layout = layout;
    dialect = layout.getDialect();
    ignoredNames = context.ignoredNames();
    values = new RecordValues(layout, context);
    qualifiers = new RecordQualifiers(values, dialect);
    inputOptionalValues = context.optionalValues();
    layoutError = layout.getAmbiguityError();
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

  boolean hasSignalState() {
    return hasSignalState;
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
      trackId = values.readTrackId(trackId);
      double latitude = Hemispheres.readCoordinate(values, ReportField.LAT);
      double longitude = Hemispheres.readCoordinate(values, ReportField.LON);
      Distress distress = qualifiers.findDistress();
      hasSignalState = values.hasAnyValue(ReportField.EMERGENCY_STATE, ReportField.NAV_STATUS);
      if (dialect.lacksPosition(latitude, longitude) || qualifiers.lacksFix()) {
        if (distress != null) {
          return distress.createAlert(trackId, readRecordTime(), readDescription(trackId));
        }
        feedEvent = "without_position";
        throw new InvalidReportException("the position is not available");
      }
      if (Dialect.isBaseStation(values.getText(ReportField.STATION_TYPE))) {
        feedEvent = "ignored";
        throw new InvalidReportException("a base station is not a track");
      }
      SensorReport report = createReport(trackId, latitude, longitude);
      if (inputOptionalValues.refusesReports() && !omissions.isEmpty()) {
        throw new InvalidReportException(omissions.get(0));
      }
      for (String cause : omissions) {
        inputOptionalValues
            .omissionListener()
            .accept(positionName + " " + position + ": " + addSourceName(cause));
      }
      return distress == null ? report : distress.convertToAlert(report);
    } catch (InvalidReportException exception) {
      String cause = addSourceName(String.valueOf(exception.getMessage()));
      return new ParsedReport.Invalid(
          trackId, positionName + " " + position + ": " + cause, feedEvent);
    } finally {
      values.clearValues();
      omissions.clear();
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
      if (Double.isNaN(altitude) && !qualifiers.hasObsoleteAltitude()) {
        altitude = readOptional(field, ValueRange.ALT_M);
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
        readOptional(ReportField.SPEED_MPS, ValueRange.SPEED_MPS),
        readOptional(ReportField.COURSE_DEG, ValueRange.COURSE_DEG),
        readDescription(trackId),
        readQuality(isPressureAltitude));
  }

  private long readRecordTime() {
    positionAgeMillis = 0;
    if (!values.hasValue(ReportField.OBSERVED_AT)) {
      throw createMissingError(ReportField.OBSERVED_AT);
    }
    return values.readTime(ReportField.OBSERVED_AT);
  }

  /** A snapshot repeats an aircraft's last position, which must not look fresh. */
  private long readObservationTime() {
    long recordedAtMillis = readRecordTime();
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
    Description description =
        new Description(
            domain != null
                ? domain
                : qualifiers.isSurfaceEmitter()
                    ? Domain.LAND
                    : dialect.getDomain(trackId, values.getText(ReportField.STATION_TYPE)),
            ValueSpellings.parseAffiliation(values.getText(ReportField.AFFILIATION)),
            optional.checkLabel(dialect.getLabel(values.getText(ReportField.LABEL), trackId)),
            values.getText(ReportField.COT_TYPE));
    if (dialect.isTransponder()) {
      description =
          description.withValue(Field.ICAO_ADDRESS, TransponderIds.findIcaoAddress(trackId));
    }
    return CotTypes.completeDescription(
        values.hasAnyValue(ReportField.EXERCISE, ReportField.ROLE)
            ? readFurtherValues().inheritFrom(description)
            : description);
  }

  /** A report must not be shown without its markings, so those are never omitted. */
  private Description readFurtherValues() {
    return Description.NONE
        .withValue(Field.EXERCISE, readText(ReportField.EXERCISE, ValueSpellings::parseExercise))
        .withValue(Field.MARKING, readText(ReportField.MARKING, ReportFields::checkMarking))
        .withValue(
            Field.SQUAWK,
            optional.readValue(() -> readText(ReportField.SQUAWK, TransponderIds::parseSquawk)))
        .withValue(
            Field.ICAO_ADDRESS,
            optional.readValue(
                () ->
                    readText(
                        ReportField.ICAO_ADDRESS,
                        text ->
                            TransponderIds.findIcaoAddress(
                                TransponderIds.parseAircraftAddress(text)))))
        .withValue(Field.TEAM, optional.readValue(() -> readShortText(ReportField.TEAM)))
        .withValue(Field.ROLE, optional.readValue(() -> readShortText(ReportField.ROLE)));
  }

  private @Nullable Object readShortText(ReportField field) {
    return readText(field, text -> ReportFields.checkShortText(field.publicName, text));
  }

  private @Nullable Object readText(ReportField field, Function<String, @Nullable Object> parser) {
    String text = values.getText(field);
    return text == null ? null : parser.apply(text.strip());
  }

  private Quality readQuality(boolean isPressureAltitude) {
    double impliedMetres = qualifiers.getAccuracyMetres();
    if (!isPressureAltitude
        && Double.isNaN(impliedMetres)
        && !values.hasAnyValue(ReportField.ACCURACY_M, ReportField.NEW_TRACK)) {
      return Quality.NONE;
    }
    Quality quality =
        new Quality(
            new Accuracy(
                    readAccuracy(ReportField.ACCURACY_M, ValueRange.ACCURACY_M),
                    readAccuracy(ReportField.ALT_ACCURACY_M, ValueRange.ALT_ACCURACY_M),
                    readAccuracy(ReportField.SPEED_ACCURACY_MPS, ValueRange.SPEED_ACCURACY_MPS),
                    readAccuracy(ReportField.COURSE_ACCURACY_DEG, ValueRange.COURSE_ACCURACY_DEG))
                .inheritFrom(new Accuracy(impliedMetres, Double.NaN, Double.NaN, Double.NaN)),
            // The cast gives 0, which means not stated, for NaN.
            (int) Math.ceil(readOptional(ReportField.VALID_S, ValueRange.VALID_S)),
            isPressureAltitude,
            ValueSpellings.parseBoolean("undated", values.getText(ReportField.UNDATED)),
            readCotDetail(),
            Math.max(
                1,
                (int) Math.ceil(readOptional(ReportField.REPLAY_SPEED, ValueRange.REPLAY_SPEED))));
    return ValueSpellings.parseBoolean("new_track", values.getText(ReportField.NEW_TRACK))
        ? quality.withNewTrack()
        : quality;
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

  /**
   * A number outside its range is a producer's placeholder. An unreadable one refuses the record,
   * because it shows a wrong separator, decimal mark or column.
   */
  private double readOptional(ReportField field, ValueRange range) {
    return optional.checkNumber(range, values.readNumber(field));
  }

  /** No measurement is exact. Android, Traccar and others write 0 for an unknown accuracy. */
  private double readAccuracy(ReportField field, ValueRange range) {
    double accuracy = readOptional(field, range);
    return accuracy == 0 ? Double.NaN : accuracy;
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

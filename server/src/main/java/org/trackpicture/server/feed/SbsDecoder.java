package org.trackpicture.server.feed;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Quality;
import org.trackpicture.server.feed.RepeatDetector.Cadence;
import org.trackpicture.server.feed.SensedTracks.SensedTrack;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TransponderIds;
import org.trackpicture.server.report.Unit;

/** Decodes SBS (BaseStation) lines. Only a line with a position makes a report. */
final class SbsDecoder extends FeedDecoder {
  private static final Set<String> OTHER_LINE_TYPES = Set.of("SEL", "ID", "AIR", "STA", "CLK");

  /** The usual error of multilateration by a network of low-cost receivers. */
  private static final Accuracy MULTILATERATION_ACCURACY =
      new Accuracy(200, Double.NaN, Double.NaN, Double.NaN);

  private static final int ADDRESS_FIELD = 4;
  private static final int GENERATED_DATE_FIELD = 6;
  private static final int LOGGED_DATE_FIELD = 8;
  private static final int CALLSIGN_FIELD = 10;
  private static final int ALTITUDE_FIELD = 11;
  private static final int SPEED_FIELD = 12;
  private static final int COURSE_FIELD = 13;
  private static final int LATITUDE_FIELD = 14;
  private static final int LONGITUDE_FIELD = 15;
  private static final int ON_GROUND_FIELD = 21;
  private static final int MIN_FIELD_COUNT = 17;

  /** The values of one line in public units. NaN means not reported. */
  private record Values(
      double latitude,
      double longitude,
      double altitude,
      double speed,
      double course,
      boolean isGeometricAltitude,
      boolean isOnGround,
      boolean isMultilaterated) {
    static Values parseFields(String[] fields) {
      return new Values(
          parseNumber("latitude", fields[LATITUDE_FIELD]),
          parseNumber("longitude", fields[LONGITUDE_FIELD]),
          parseNumber("altitude", fields[ALTITUDE_FIELD].replace("H", "")) * Unit.FOOT.factor,
          parseNumber("ground speed", fields[SPEED_FIELD]) * Unit.KNOT.factor,
          parseNumber("track", fields[COURSE_FIELD]),
          fields[ALTITUDE_FIELD].endsWith("H"),
          fields[1].equals("2")
              || (fields.length > ON_GROUND_FIELD && fields[ON_GROUND_FIELD].endsWith("1")),
          fields[0].equals("MLAT"));
    }

    boolean hasGeometricAltitude(SensedTrack track) {
      return Double.isNaN(altitude) ? track.isGeometricAltitude : isGeometricAltitude;
    }

    SensorReport toReport(String trackId, SensedTrack track, long timeMillis, boolean isDated) {
      double mergedAltitude = track.altitude.mergeValue(altitude, timeMillis);
      double mergedSpeed = track.speed.mergeValue(speed, timeMillis);
      return new SensorReport(
          trackId,
          timeMillis,
          latitude,
          longitude,
          mergedAltitude,
          mergedSpeed,
          track.course.mergeValue(course, timeMillis),
          new Description(Domain.AIR, null, track.label, null),
          new Quality(
              isMultilaterated ? MULTILATERATION_ACCURACY : Accuracy.NONE,
              0,
              !Double.isNaN(mergedAltitude) && !hasGeometricAltitude(track),
              // The owner takes an undated report without a speed for one of an aircraft in flight.
              !isDated && !(isOnGround && Double.isNaN(mergedSpeed)),
              ""));
    }
  }

  private final SbsClock clock;
  private final SensedTracks tracks = new SensedTracks();
  private final RepeatDetector repeats = new RepeatDetector();

  SbsDecoder(@Nullable ZoneId timeZone) {
    clock = new SbsClock(timeZone);
  }

  @Override
  long getCachedLabelMillis(String trackId) {
    return tracks.getTrack(trackId).labelMillis;
  }

  @Override
  void decodeOrThrow(String line, String source, long receivedAtMillis, FeedSink sink) {
    String[] fields = splitFields(line);
    if (Arrays.stream(fields).allMatch(String::isEmpty) || OTHER_LINE_TYPES.contains(fields[0])) {
      sink.onEvent("ignored");
      return;
    }
    // A line that is cut short can end inside the longitude, so the next field must be present.
    if (!(fields[0].equalsIgnoreCase("MSG") || fields[0].equals("MLAT"))
        || fields.length < MIN_FIELD_COUNT) {
      throw new InvalidReportException(
          "line", line, "is not an SBS MSG line of 22 comma-separated fields");
    }
    String trackId = TransponderIds.parseAircraftAddress(fields[ADDRESS_FIELD]);
    int dateField =
        hasTime(fields, GENERATED_DATE_FIELD) ? GENERATED_DATE_FIELD : LOGGED_DATE_FIELD;
    boolean isDated = hasTime(fields, dateField);
    long timeMillis =
        isDated
            ? parseTime(fields[dateField], fields[dateField + 1], receivedAtMillis)
            : receivedAtMillis;
    Values values = Values.parseFields(fields);
    SensedTrack track = tracks.getTrack(trackId);
    // Some decoders write zeros until they have a position.
    boolean hasPosition =
        !(Double.isNaN(values.latitude) && Double.isNaN(values.longitude))
            && !(values.latitude == 0 && values.longitude == 0);
    if (!hasPosition || !fields[CALLSIGN_FIELD].isEmpty()) {
      tracks.reportName(
          trackId,
          TransponderIds.parseCallsign(fields[CALLSIGN_FIELD]),
          isDated ? OptionalLong.of(timeMillis) : OptionalLong.empty(),
          receivedAtMillis,
          sink);
    }
    if (hasPosition) {
      SensorReport report = values.toReport(trackId, track, timeMillis, isDated);
      boolean canBeStationary = values.isOnGround || !Double.isNaN(report.speedMetresPerSecond());
      if (!isDated
          && !repeats.acceptMessage(
              track,
              report,
              values.latitude + "," + values.longitude + "," + values.altitude,
              canBeStationary ? Cadence.ANY_TIME : Cadence.NEVER,
              receivedAtMillis)) {
        sink.onEvent("repeated");
        return;
      }
      sink.onReport(report, isDated);
    }
    track.isGeometricAltitude = values.hasGeometricAltitude(track);
    track.altitude.storeValue(values.altitude, timeMillis);
    track.speed.storeValue(values.speed, timeMillis);
    track.course.storeValue(values.course, timeMillis);
  }

  private static boolean hasTime(String[] fields, int dateField) {
    return !fields[dateField].isEmpty() || !fields[dateField + 1].isEmpty();
  }

  /** A log that a spreadsheet has saved can have quotes, another separator and decimal commas. */
  private static String[] splitFields(String line) {
    String unquoted = line.replace("\"", "");
    String[] fields =
        unquoted.split(
            unquoted.startsWith("MSG;") ? ";" : unquoted.startsWith("MSG\t") ? "\t" : ",", -1);
    Arrays.setAll(fields, index -> fields[index].strip().replace(',', '.'));
    return fields;
  }

  private long parseTime(String date, String time, long receivedAtMillis) {
    try {
      LocalDateTime dateTime =
          LocalDateTime.of(LocalDate.parse(date.replace('/', '-')), LocalTime.parse(time));
      return clock.resolveMillis(dateTime, receivedAtMillis);
    } catch (DateTimeException | ArithmeticException exception) {
      throw new InvalidReportException("time", date + "," + time, "is not yyyy/MM/dd,HH:mm:ss.SSS");
    }
  }
}

package org.trackpicture.server.feed;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.wire.RecordCodec;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.feed.RepeatDetector.Cadence;
import org.trackpicture.server.feed.SbsAddress.Aircraft;
import org.trackpicture.server.feed.SensedTracks.SensedTrack;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TransponderIds;

/** Decodes SBS (BaseStation) lines. Only a line with a position makes a report. */
final class SbsDecoder extends FeedDecoder {
  private static final Set<String> OTHER_LINE_TYPES = Set.of("SEL", "ID", "AIR", "STA", "CLK");

  /** An address takes about 256 bytes, so all get 1/64 of the heap. */
  private static final int MAX_ADDRESS_COUNT =
      (int) Math.min(100_000, Runtime.getRuntime().maxMemory() / 16_384);

  private static final int ADDRESS_FIELD = 4;
  private static final int GENERATED_DATE_FIELD = 6;
  private static final int LOGGED_DATE_FIELD = 8;
  private static final int CALLSIGN_FIELD = 10;

  private static final int MIN_FIELD_COUNT = 17;
  private static final int FIELD_COUNT = 22;
  private static final Pattern WHOLE_SIGNAL = Pattern.compile("\\d{4}|0|-1");

  record StoredState(
      List<SensedTracks.StoredTrack> tracks,
      List<DistressSignals.StoredSignal> signals,
      List<SbsAddress.StoredAddress> addresses) {}

  private record Line(
      String addressId,
      SbsValues values,
      String callsign,
      long timeMillis,
      boolean isDated,
      long receivedAtMillis) {}

  private final SbsClock clock;
  private final SensedTracks tracks = new SensedTracks();
  private final Map<String, SbsAddress> addresses = new LruMap<>(MAX_ADDRESS_COUNT);
  private final DistressSignals signals = new DistressSignals();
  private final RepeatDetector repeats = new RepeatDetector();

  SbsDecoder(@Nullable ZoneId timeZone) {
    clock = new SbsClock(timeZone);
  }

  @Override
  public long getCachedLabelMillis(String trackId) {
    return tracks.getTrack(trackId).labelMillis;
  }

  @Override
  public Record copyState(long minTimeMillis) {
    return new StoredState(
        tracks.copyTracks(minTimeMillis),
        signals.copySignals(minTimeMillis),
        PersistentDecoder.selectStored(addresses.values(), address -> true).stream()
            .map(address -> address.copyAddress(minTimeMillis))
            .filter(Objects::nonNull)
            .toList());
  }

  @Override
  public void restoreState(byte[] bytes) {
    StoredState state = RecordCodec.decode(bytes, StoredState.class);
    state.tracks().forEach(tracks::restoreTrack);
    state.signals().forEach(signals::restoreSignal);
    for (SbsAddress.StoredAddress stored : state.addresses()) {
      SbsAddress address = addresses.computeIfAbsent(stored.addressId(), SbsAddress::new);
      stored.aircraft().forEach(address::restoreAircraft);
    }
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
    int lastIndex = fields.length - 1;
    // Its last field can be the start of a squawk or of a flag, which would end an emergency.
    if (fields.length > MIN_FIELD_COUNT
        && fields.length < FIELD_COUNT
        && !WHOLE_SIGNAL.matcher(fields[lastIndex]).matches()) {
      fields[lastIndex] = "";
    }
    String addressId = TransponderIds.parseAircraftAddress(fields[ADDRESS_FIELD]);
    int dateField =
        hasTime(fields, GENERATED_DATE_FIELD) ? GENERATED_DATE_FIELD : LOGGED_DATE_FIELD;
    boolean isDated = hasTime(fields, dateField);
    long timeMillis =
        isDated
            ? parseTime(fields[dateField], fields[dateField + 1], receivedAtMillis)
            : receivedAtMillis;
    SbsValues values = SbsValues.parseFields(fields, sink.getOptionalValues());
    Line parsed =
        new Line(addressId, values, fields[CALLSIGN_FIELD], timeMillis, isDated, receivedAtMillis);
    SensorReport report = null;
    try {
      report = values.hasPosition() ? acceptPosition(parsed, sink) : null;
    } finally {
      reportLine(parsed, report, sink);
    }
  }

  /** Returns the position under the address's id, or null for a copy. */
  private @Nullable SensorReport acceptPosition(Line line, FeedSink sink) {
    SbsValues values = line.values();
    SensedTrack track = tracks.getTrack(line.addressId());
    SensorReport report =
        createReport(line.addressId(), track, values, line.timeMillis(), line.isDated());
    boolean canBeStationary = values.isOnGround() || !Double.isNaN(report.speedMetresPerSecond());
    if (!line.isDated()
        && !repeats.acceptMessage(
            track,
            report,
            values.latitude() + "," + values.longitude() + "," + values.altitude(),
            canBeStationary ? Cadence.ANY_TIME : Cadence.NEVER,
            line.receivedAtMillis())) {
      sink.onEvent("repeated");
      return null;
    }
    return report;
  }

  /** {@code report} is null if the line has no position, or a copied or an invalid one. */
  private void reportLine(Line line, @Nullable SensorReport report, FeedSink sink) {
    SbsValues values = line.values();
    long timeMillis = line.timeMillis();
    SbsSignals lineSignals = new SbsSignals(signals, values, timeMillis, line.isDated(), sink);
    SbsAddress address =
        report != null
            ? addresses.computeIfAbsent(line.addressId(), SbsAddress::new)
            : Objects.requireNonNullElseGet(
                addresses.get(line.addressId()), () -> new SbsAddress(line.addressId()));
    List<Aircraft> senders = List.of();
    if (line.isDated() || sink.canBeLive()) {
      senders =
          report == null
              ? address.findSenders(timeMillis, lineSignals::hasSignal)
              : address.addPosition(
                  new LastPosition(
                      values.latitude(),
                      values.longitude(),
                      report.speedMetresPerSecond(),
                      timeMillis),
                  lineSignals::hasSignal);
    }
    List<String> trackIds = address.getTrackIds(senders);
    if (!values.hasPosition() || !line.callsign().isEmpty()) {
      reportName(line, address, trackIds, sink);
    }
    String trackId = trackIds.get(0);
    SensedTrack track = tracks.getTrack(trackId);
    if (report != null) {
      track.isNamePending = false;
      sink.onReport(
          trackId.equals(line.addressId()) && line.callsign().isEmpty()
              ? report
              : createReport(trackId, track, values, timeMillis, line.isDated()),
          line.isDated());
    }
    // A copy or an invalid line can raise a signal, but ends none.
    boolean isUsable = report != null || !values.hasPosition();
    if (isUsable || lineSignals.findDistress() != null) {
      lineSignals.reportSignals(address, senders, report != null);
    }
    if (isUsable && trackIds.size() == 1) {
      storeValues(track, values, timeMillis);
    }
  }

  private void reportName(Line line, SbsAddress address, List<String> trackIds, FeedSink sink) {
    String label = TransponderIds.parseCallsign(line.callsign());
    if (trackIds.size() > 1 && !TransponderIds.isPlaceholderName(label)) {
      label = address.addSharedCallsign(label);
    }
    OptionalLong statedMillis =
        line.isDated() ? OptionalLong.of(line.timeMillis()) : OptionalLong.empty();
    for (String trackId : trackIds) {
      tracks.reportName(trackId, label, statedMillis, line.receivedAtMillis(), sink);
    }
  }

  static Description describeAircraft(String trackId, @Nullable String squawk) {
    return new Description(Domain.AIR, null, null, null)
        .withValue(Field.SQUAWK, squawk)
        .withValue(Field.ICAO_ADDRESS, TransponderIds.findIcaoAddress(trackId));
  }

  private static SensorReport createReport(
      String trackId, SensedTrack track, SbsValues values, long timeMillis, boolean isDated) {
    // The values of a flight do not describe a position on the surface.
    boolean hasLanded = values.isOnGround() && track.isAirborne;
    double altitude =
        values.isOnGround()
            ? values.altitude()
            : track.altitude.mergeValue(values.altitude(), timeMillis);
    double speed = hasLanded ? values.speed() : track.speed.mergeValue(values.speed(), timeMillis);
    return new SensorReport(
        trackId,
        timeMillis,
        values.latitude(),
        values.longitude(),
        altitude,
        speed,
        hasLanded ? values.course() : track.course.mergeValue(values.course(), timeMillis),
        describeAircraft(
                trackId, values.squawk() != null ? values.squawk() : track.getSquawk(timeMillis))
            .withValue(Field.LABEL, track.label),
        new Quality(
            new Accuracy(values.accuracyMetres(), Double.NaN, Double.NaN, Double.NaN),
            0,
            !Double.isNaN(altitude) && !hasGeometricAltitude(track, values),
            // The owner takes an undated report without a speed for one of an aircraft in flight.
            !isDated && !(values.isOnGround() && Double.isNaN(speed)),
            ""));
  }

  private static void storeValues(SensedTrack track, SbsValues values, long timeMillis) {
    if (values.isOnGround() && track.isAirborne) {
      track.altitude.clearValue();
      track.speed.clearValue();
      track.course.clearValue();
    }
    track.isAirborne =
        !values.isOnGround() && (track.isAirborne || !Double.isNaN(values.altitude()));
    track.isGeometricAltitude = hasGeometricAltitude(track, values);
    if (values.squawk() != null) {
      track.storeSquawk(values.squawk(), timeMillis);
    }
    track.altitude.storeValue(values.altitude(), timeMillis);
    track.speed.storeValue(values.speed(), timeMillis);
    track.course.storeValue(values.course(), timeMillis);
  }

  private static boolean hasGeometricAltitude(SensedTrack track, SbsValues values) {
    return Double.isNaN(values.altitude())
        ? track.isGeometricAltitude
        : values.isGeometricAltitude();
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
    if (!unquoted.startsWith("MSG,")) {
      SbsValues.removeAltitudeGrouping(fields);
    }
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

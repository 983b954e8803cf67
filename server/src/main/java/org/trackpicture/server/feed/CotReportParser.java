package org.trackpicture.server.feed;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;
import org.trackpicture.server.report.CotEvent;
import org.trackpicture.server.report.CotTypes;
import org.trackpicture.server.report.OptionalValues;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.ValueRange;

/** Reads the report in a CoT event. Only its uid, type, time and coordinates must be valid. */
final class CotReportParser {
  private static final long MAX_VALIDITY_SECONDS = Duration.ofDays(30).toSeconds();

  /** ATAK sends an alert once, with a validity of 10 s, and shows it until it is cancelled. */
  private static final long MIN_ALERT_VALIDITY_SECONDS = Duration.ofDays(1).toSeconds();

  /** An error of this size or more is a placeholder, whatever its number of digits. */
  private static final double UNKNOWN_ERROR = 999_999;

  /** Senders also write these for an unknown error. As an altitude they are real values. */
  private static final Set<Double> SHORT_UNKNOWN_ERRORS = Set.of(9_999.0, 99_999.0);

  private static final Set<Double> UNKNOWN_VALUES = Set.of(9_999_999.0, 999_999.0);

  private static final Pattern MARKING_SEPARATOR = Pattern.compile("[\\s\\p{Cc}]+");
  private static final String ELLIPSIS = "...";

  private final CotEvent event;
  private final OptionalValues optional;
  private final long timeMillis;
  private final long startMillis;
  private final @Nullable Long staleMillis;

  CotReportParser(CotEvent event, OptionalValues optional) {
    this.event = event;
    this.optional = optional;
    timeMillis = event.parseTime("time");
    Long statedStartMillis = optional.readValue(() -> event.parseTime("start"));
    startMillis = statedStartMillis == null ? timeMillis : statedStartMillis;
    staleMillis = optional.readValue(() -> event.parseTime("stale"));
  }

  /** By MITRE's convention, an event without any validity drops its track. */
  boolean isDrop() {
    return staleMillis != null && staleMillis <= Math.min(startMillis, timeMillis);
  }

  /**
   * Returns whether the validity begins after the event's time, and does not include its receipt. A
   * start after the stale time is a sender's error, not a plan.
   */
  boolean isPlanned(long receivedAtMillis) {
    long beginMillis = startMillis - ClusterSettings.MAX_FUTURE_MILLIS;
    long endMillis = staleMillis == null ? Long.MAX_VALUE : staleMillis;
    return beginMillis > timeMillis
        && startMillis < endMillis
        && (receivedAtMillis < beginMillis || receivedAtMillis >= endMillis);
  }

  SensorReport parseObject(String type) {
    return createReport(
        parseCoordinate("lat", 90),
        parseCoordinate("lon", 180),
        parseDescription(type)
            .withValue(Field.DOMAIN, CotAtoms.getDomain(type))
            .withValue(Field.AFFILIATION, CotAtoms.getAffiliation(type)),
        parseQuality(staleMillis == null ? 0 : 1, ""));
  }

  /** An alert with invalid coordinates is one without a fix, at 0, 0. */
  SensorReport parseAlert(String type, String detail) {
    Description description = parseDescription(type);
    Quality quality = parseQuality(MIN_ALERT_VALIDITY_SECONDS, detail);
    SensorReport report =
        optional.readValue(
            () ->
                createReport(
                    parseCoordinate("lat", 90), parseCoordinate("lon", 180), description, quality));
    return report != null
        ? report
        : createReport(0, 0, description, quality.withAccuracy(Accuracy.NONE));
  }

  private SensorReport createReport(
      double latitude, double longitude, Description description, Quality quality) {
    double speed = optional.readNumber(ValueRange.SPEED_MPS, () -> parseMotion("speed"));
    // The speed is the magnitude of a vector that the slope inclines.
    double slope =
        optional.readNumber(ValueRange.SLOPE_DEG, () -> parseOptional(CotEvent.TRACK, "slope"));
    return new SensorReport(
        event.getAttribute(CotEvent.EVENT, "uid"),
        timeMillis,
        latitude,
        longitude,
        optional.readNumber(ValueRange.ALT_M, () -> parseOptional(CotEvent.POINT, "hae")),
        Double.isNaN(slope) ? speed : speed * Math.cos(Math.toRadians(slope)),
        optional.readNumber(ValueRange.COURSE_DEG, () -> parseMotion("course")),
        description,
        quality);
  }

  /** The CoT schemas define each of the four errors as one standard deviation. */
  private Quality parseQuality(long minValiditySeconds, String detail) {
    long validitySeconds =
        staleMillis == null ? 0 : Math.round((staleMillis - timeMillis) / 1000.0);
    Quality quality =
        new Quality(
            new Accuracy(
                parseError(CotEvent.POINT, "ce"),
                parseError(CotEvent.POINT, "le"),
                parseError(CotEvent.TRACK, "eSpeed"),
                Math.min(parseError(CotEvent.TRACK, "eCourse"), 360)),
            (int) Math.min(Math.max(validitySeconds, minValiditySeconds), MAX_VALIDITY_SECONDS),
            false,
            false,
            detail);
    // A person who corrects a marker sends it once.
    String how = event.findAttribute(CotEvent.EVENT, "how");
    return how != null && how.startsWith("h") ? quality.withUnlimitedReach() : quality;
  }

  private Description parseDescription(String type) {
    return new Description(null, null, parseLabel(), type)
        .withValue(Field.EXERCISE, parseExercise(type))
        .withValue(Field.MARKING, parseMarking())
        .withValue(Field.TEAM, parseGroup("name"))
        .withValue(Field.ROLE, parseGroup("role"));
  }

  /** {@code opex} starts with o, e or s, for an operation, an exercise or a simulation. */
  private @Nullable Boolean parseExercise(String type) {
    String opex = getText("opex").toLowerCase(Locale.ROOT);
    if (opex.startsWith("e")
        || opex.startsWith("s")
        || getText("how").equals("m-s")
        || CotTypes.isExercise(type)) {
      return true;
    }
    return opex.startsWith("o") ? false : null;
  }

  /** An event must not be shown without its marking, so an overlong one is cut, and not omitted. */
  private @Nullable String parseMarking() {
    String releasableTo = getText("releasableTo");
    String marking =
        (getText("access")
                + " "
                + getText("caveat")
                + (releasableTo.isEmpty() ? "" : " REL TO " + releasableTo))
            .strip();
    if (marking.isEmpty()) {
      return null;
    }
    String text = MARKING_SEPARATOR.matcher(marking).replaceAll(" ");
    CharBuffer characters = CharBuffer.wrap(text);
    StandardCharsets.UTF_8
        .newEncoder()
        .encode(
            characters,
            ByteBuffer.allocate(ReportFields.MAX_LABEL_BYTES - ELLIPSIS.length()),
            true);
    return ReportFields.checkShortText(
        "marking",
        characters.hasRemaining() ? text.substring(0, characters.position()) + ELLIPSIS : text);
  }

  /** Returns "" for an absent attribute of the event. TAK writes {@code Undefined} for one. */
  private String getText(String name) {
    String text = event.findAttribute(CotEvent.EVENT, name);
    return text == null || text.equalsIgnoreCase("Undefined") ? "" : text.strip();
  }

  private @Nullable String parseGroup(String name) {
    String text = event.findAttribute(CotEvent.GROUP, name);
    return text == null
        ? null
        : optional.readValue(() -> ReportFields.checkShortText("__group/@" + name, text));
  }

  private @Nullable String parseLabel() {
    String callsign = event.findAttribute(CotEvent.CONTACT, "callsign");
    return callsign == null || ReportFields.isInvisible(callsign.replace("?", ""))
        ? null
        : optional.checkLabel(callsign.strip());
  }

  private double parseCoordinate(String name, int limit) {
    double degrees = FeedDecoder.parseNumber(name, event.getAttribute(CotEvent.POINT, name));
    return ReportFields.checkRange(name, degrees, -limit, limit);
  }

  /** Some clients send a negative speed or course for unknown. */
  private double parseMotion(String name) {
    double value = parseOptional(CotEvent.TRACK, name);
    return value < 0 ? Double.NaN : value;
  }

  /** Senders that know no error also write 0. */
  private double parseError(String path, String name) {
    return optional.readNumber(
        ValueRange.ACCURACY_M,
        () -> {
          double error = parseOptional(path, name);
          return error > 0
                  && error < UNKNOWN_ERROR
                  && !SHORT_UNKNOWN_ERRORS.contains(Math.floor(error))
              ? error
              : Double.NaN;
        });
  }

  private double parseOptional(String path, String name) {
    String text = event.findAttribute(path, name);
    double value =
        "???".equals(text) || "nan".equalsIgnoreCase(text)
            ? Double.NaN
            : FeedDecoder.parseNumber(name, text);
    return UNKNOWN_VALUES.contains(Math.abs(value)) ? Double.NaN : value;
  }
}

package org.trackpicture.server.feed;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.server.report.CotAlertDetail;
import org.trackpicture.server.report.CotEvent;
import org.trackpicture.server.report.CotTypes;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.UtcTimes;

/** Decodes Cursor on Target events. An event's {@code uid} is its track id. */
final class CotDecoder extends FeedDecoder {
  static final String DELETE_TYPE = "t-x-d-d";
  static final String CANCELLATION_TYPE = "b-a-o-can";

  private static final long MAX_VALIDITY_SECONDS = Duration.ofDays(30).toSeconds();

  /** ATAK sends an alert once, with a validity of 10 s, and shows it until it is cancelled. */
  private static final long MIN_ALERT_VALIDITY_SECONDS = Duration.ofDays(1).toSeconds();

  /** An error of this size or more is a placeholder, whatever its number of digits. */
  private static final double UNKNOWN_ERROR = 999_999;

  /** Senders also write these for an unknown error. As an altitude they are real values. */
  private static final Set<Double> SHORT_UNKNOWN_ERRORS = Set.of(9_999.0, 99_999.0);

  private static final Pattern EVENT_START = Pattern.compile("<event[\\s>]");
  private static final Pattern NAME_PREFIX = Pattern.compile("[<\\s]([A-Za-z_][\\w.-]{0,31}):\\w");
  private static final int MAX_PREFIX_COUNT = 16;
  private static final String CDATA_START = "<![CDATA[";
  private static final String CDATA_END = "]]>";
  private static final Set<Double> UNKNOWN_VALUES = Set.of(9_999_999.0, 999_999.0);

  private static final String FLOW_TAG_PREFIX = "trackpicture-";

  private final String flowTagName;

  CotDecoder(String clusterId) {
    flowTagName = getFlowTagName(clusterId);
  }

  static String getFlowTagName(String clusterId) {
    return FLOW_TAG_PREFIX + Long.toHexString(Hashes.hashText(clusterId));
  }

  /**
   * Text before an event is a declaration or an auth document. A frame can hold a cut-off event.
   */
  @Override
  void decodeOrThrow(String frame, String source, long receivedAtMillis, FeedSink sink) {
    Matcher start = EVENT_START.matcher(maskCdata(frame));
    if (!start.find()) {
      throw new InvalidReportException("message", frame.strip(), "has no event element");
    }
    int startIndex = start.start();
    while (start.find()) {
      decodeMessage(frame.substring(startIndex, start.start()), source, receivedAtMillis, sink);
      startIndex = start.start();
    }
    CotEvent event = parseEvent(frame.substring(startIndex));
    String type = event.getAttribute(CotEvent.EVENT, "type").split(";", 2)[0];
    if (type.startsWith("a-")) {
      decodeObject(event, type, sink);
    } else if (type.equals(CANCELLATION_TYPE) || Attributes.isAlertType(type)) {
      decodeAlert(event, type, sink);
    } else if (type.equals("t-x-c-t")) {
      sink.onPing();
    } else if (type.equals(DELETE_TYPE) && event.findAttribute(CotEvent.LINK, "uid") != null) {
      reportDelete(event, CotEvent.LINK, event.hasElement(CotEvent.FORCE_DELETE), sink);
    } else {
      sink.onEvent("ignored");
    }
  }

  /** Senders that ignore namespaces write prefixes without declaring them. */
  private static CotEvent parseEvent(String xml) {
    try {
      return new CotEvent(xml);
    } catch (InvalidReportException exception) {
      String declarations =
          NAME_PREFIX
              .matcher(xml)
              .results()
              .map(match -> match.group(1))
              .distinct()
              .limit(MAX_PREFIX_COUNT)
              .filter(prefix -> !prefix.startsWith("xml") && !xml.contains("xmlns:" + prefix + "="))
              .map(prefix -> " xmlns:" + prefix + "='urn:" + prefix + "'")
              .collect(Collectors.joining());
      if (declarations.isEmpty()) {
        throw exception;
      }
      return new CotEvent("<event" + declarations + xml.substring("<event".length()));
    }
  }

  /** Returns {@code frame} with spaces for the text of each complete CDATA section. */
  private static CharSequence maskCdata(String frame) {
    int startIndex = frame.indexOf(CDATA_START);
    if (startIndex < 0) {
      return frame;
    }
    char[] masked = frame.toCharArray();
    for (int endIndex = frame.indexOf(CDATA_END, startIndex);
        startIndex >= 0 && endIndex >= 0;
        endIndex = frame.indexOf(CDATA_END, startIndex)) {
      // A section that is cut off has no end before the next one.
      Arrays.fill(masked, frame.lastIndexOf(CDATA_START, endIndex), endIndex, ' ');
      startIndex = frame.indexOf(CDATA_START, endIndex);
    }
    return new String(masked);
  }

  private void decodeObject(CotEvent event, String type, FeedSink sink) {
    if (parseTime(event, "stale")
        <= Math.min(parseTime(event, "start"), parseTime(event, "time"))) {
      reportDelete(event, CotEvent.EVENT, true, sink);
      return;
    }
    String label = parseLabel(event);
    SensorReport report =
        parseReport(
            event,
            new Description(CotTypes.getDomain(type), CotTypes.getAffiliation(type), label, type),
            parseQuality(event, 1, ""));
    if (hasFix(report)) {
      sink.onReport(report, true);
    } else if (label != null) {
      sink.onDatedName(report.trackId(), label, report.observedAtMillis());
    } else {
      sink.onEvent("without_position");
    }
  }

  /** An alert is reported even without a fix, since it still names who needs help. */
  private void decodeAlert(CotEvent event, String type, FeedSink sink) {
    if (type.equals(CANCELLATION_TYPE)
        || Boolean.parseBoolean(event.findAttribute(CotEvent.EMERGENCY, "cancel"))) {
      reportDelete(event, CotEvent.EVENT, false, sink);
      return;
    }
    // The echo of an alert has the time of the latest position, so it would be a new alert.
    if (event.findAttribute(CotEvent.FLOW_TAGS, flowTagName) != null) {
      sink.onEvent("repeated");
      return;
    }
    CotAlertDetail detail = event.readAlertDetail();
    sink.onReport(parseAlert(event, type, detail.xml(), sink), true);
    if (!detail.isComplete()) {
      sink.onEvent("detail_truncated");
    }
  }

  /**
   * A device sends an alert once and gets no result, so only its uid, type and time must be valid.
   */
  private static SensorReport parseAlert(
      CotEvent event, String type, String detail, FeedSink sink) {
    Quality minimalQuality =
        new Quality(Accuracy.NONE, (int) MIN_ALERT_VALIDITY_SECONDS, false, false, detail);
    SensorReport minimal =
        createPositionReport(event, 0, 0, new Description(null, null, null, type), minimalQuality);
    String label = parseLabel(event);
    SensorReport withoutFix =
        label == null ? minimal : parseOrOmit(() -> minimal.withLabel(label), () -> minimal, sink);
    Description description = withoutFix.description();
    Quality quality =
        parseOrOmit(
            () -> parseQuality(event, MIN_ALERT_VALIDITY_SECONDS, detail),
            () -> minimalQuality,
            sink);
    Supplier<SensorReport> parsePosition =
        () ->
            createPositionReport(
                event,
                parseNumber("lat", event.getAttribute(CotEvent.POINT, "lat")),
                parseNumber("lon", event.getAttribute(CotEvent.POINT, "lon")),
                description,
                quality);
    return parseOrOmit(
        () -> parseReport(event, description, quality),
        () -> parseOrOmit(parsePosition, () -> withoutFix, sink),
        sink);
  }

  private static <T> T parseOrOmit(Supplier<T> parser, Supplier<T> fallback, FeedSink sink) {
    try {
      return parser.get();
    } catch (InvalidReportException exception) {
      sink.onEvent("value_omitted");
      return fallback.get();
    }
  }

  /** Returns a report without an altitude, a speed or a course. */
  private static SensorReport createPositionReport(
      CotEvent event, double latitude, double longitude, Description description, Quality quality) {
    return new SensorReport(
        event.getAttribute(CotEvent.EVENT, "uid"),
        parseTime(event, "time"),
        latitude,
        longitude,
        Double.NaN,
        Double.NaN,
        Double.NaN,
        description,
        quality);
  }

  /**
   * An echoed update is harmless, because it is not later than the track. An echoed delete could
   * hit a track that has only left a filter, or that was created again.
   */
  private void reportDelete(CotEvent event, String uidPath, boolean drops, FeedSink sink) {
    if (isOwnControlEvent(event)) {
      sink.onEvent("repeated");
    } else {
      sink.onDelete(
          ReportFields.checkTrackId(event.getAttribute(uidPath, "uid")),
          parseTime(event, "time"),
          drops);
    }
  }

  private boolean isOwnControlEvent(CotEvent event) {
    Set<String> tagNames = event.getAttributeNames(CotEvent.FLOW_TAGS);
    if (tagNames.stream().anyMatch(name -> name.startsWith(FLOW_TAG_PREFIX))) {
      return tagNames.contains(flowTagName);
    }
    String stale = event.findAttribute(CotEvent.EVENT, "stale");
    return stale != null
        && UtcTimes.parseMillis(stale)
            .equals(
                OptionalLong.of(
                    CotEncoder.computeControlStaleMillis(flowTagName, parseTime(event, "time"))));
  }

  private static SensorReport parseReport(
      CotEvent event, Description description, Quality quality) {
    double speed = parseOptional(event, CotEvent.TRACK, "speed");
    double course = parseOptional(event, CotEvent.TRACK, "course");
    // Some clients send a negative speed or course for unknown.
    return new SensorReport(
        event.getAttribute(CotEvent.EVENT, "uid"),
        parseTime(event, "time"),
        parseNumber("lat", event.getAttribute(CotEvent.POINT, "lat")),
        parseNumber("lon", event.getAttribute(CotEvent.POINT, "lon")),
        parseOptional(event, CotEvent.POINT, "hae"),
        speed < 0 ? Double.NaN : speed,
        course < 0 ? Double.NaN : course,
        description,
        quality);
  }

  /** The CoT schemas define each of the four errors as one standard deviation. */
  private static Quality parseQuality(CotEvent event, long minValiditySeconds, String detail) {
    long validitySeconds =
        Math.round((parseTime(event, "stale") - parseTime(event, "time")) / 1000.0);
    Quality quality =
        new Quality(
            new Accuracy(
                parseError(event, CotEvent.POINT, "ce"),
                parseError(event, CotEvent.POINT, "le"),
                parseError(event, CotEvent.TRACK, "eSpeed"),
                Math.min(parseError(event, CotEvent.TRACK, "eCourse"), 360)),
            (int) Math.min(Math.max(validitySeconds, minValiditySeconds), MAX_VALIDITY_SECONDS),
            false,
            false,
            detail);
    // A person who corrects a marker sends it once.
    return isPlacedByPerson(event) ? quality.withUnlimitedReach() : quality;
  }

  private static boolean isPlacedByPerson(CotEvent event) {
    String how = event.findAttribute(CotEvent.EVENT, "how");
    return how != null && how.startsWith("h");
  }

  /** A device without a fix sends 0, 0 and states no error. */
  private static boolean hasFix(SensorReport report) {
    return report.latitudeDegrees() != 0
        || report.longitudeDegrees() != 0
        || !Double.isNaN(report.quality().accuracy().horizontalMetres());
  }

  private static @Nullable String parseLabel(CotEvent event) {
    String callsign = event.findAttribute(CotEvent.CONTACT, "callsign");
    return callsign == null || ReportFields.isInvisible(callsign.replace("?", ""))
        ? null
        : callsign.strip();
  }

  /** Senders that know no error also write 0. */
  private static double parseError(CotEvent event, String path, String name) {
    double error = parseOptional(event, path, name);
    return (error > 0 && error < UNKNOWN_ERROR && !SHORT_UNKNOWN_ERRORS.contains(Math.floor(error)))
        ? error
        : Double.NaN;
  }

  private static double parseOptional(CotEvent event, String path, String name) {
    String text = event.findAttribute(path, name);
    double value =
        "???".equals(text) || "nan".equalsIgnoreCase(text) ? Double.NaN : parseNumber(name, text);
    return UNKNOWN_VALUES.contains(Math.abs(value)) ? Double.NaN : value;
  }

  private static long parseTime(CotEvent event, String name) {
    String text = event.getAttribute(CotEvent.EVENT, name);
    return UtcTimes.parseMillis(text).orElseGet(() -> parseOffsetTime(name, text));
  }

  private static long parseOffsetTime(String name, String text) {
    try {
      return OffsetDateTime.parse(
              text.length() > "yyyy-MM-ddTHH:mm:ss.nnnnnnnnnZ".length()
                  ? text.replaceFirst("(\\.[0-9]{9})[0-9]+", "$1")
                  : text)
          .toInstant()
          .toEpochMilli();
    } catch (DateTimeException | ArithmeticException exception) {
      throw new InvalidReportException(name, text, "is not an RFC 3339 time with a zone");
    }
  }
}

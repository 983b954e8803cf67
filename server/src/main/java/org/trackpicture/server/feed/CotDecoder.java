package org.trackpicture.server.feed;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.UtcTimes;

/** Decodes Cursor on Target events. An event's {@code uid} is its track id. */
final class CotDecoder extends FeedDecoder {
  private static final Pattern EVENT_START = Pattern.compile("<event[\\s>]");
  private static final Set<Double> UNKNOWN_VALUES = Set.of(9_999_999.0, 999_999.0);

  private final String flowTagName;

  CotDecoder(String clusterId) {
    flowTagName = getFlowTagName(clusterId);
  }

  static String getFlowTagName(String clusterId) {
    return "trackpicture-" + Long.toHexString(Hashes.hashText(clusterId));
  }

  /**
   * Text before an event is a declaration or an auth document. A frame can hold a cut-off event.
   */
  @Override
  void decodeOrThrow(String frame, String source, long receivedAtMillis, FeedSink sink) {
    Matcher start = EVENT_START.matcher(frame);
    if (!start.find()) {
      throw new InvalidReportException("message", frame.strip(), "has no event element");
    }
    int startIndex = start.start();
    while (start.find()) {
      decodeMessage(frame.substring(startIndex, start.start()), source, receivedAtMillis, sink);
      startIndex = start.start();
    }
    CotEvent event = new CotEvent(frame.substring(startIndex));
    String type = event.getAttribute(CotEvent.EVENT, "type");
    if (type.startsWith("a-")) {
      decodeObject(event, type, sink);
    } else if (type.equals("t-x-c-t")) {
      sink.onPing();
    } else if (type.equals("t-x-d-d") && event.findAttribute(CotEvent.LINK, "uid") != null) {
      reportDelete(event, event.getAttribute(CotEvent.LINK, "uid"), sink);
    } else {
      sink.onEvent("ignored");
    }
  }

  private void decodeObject(CotEvent event, String type, FeedSink sink) {
    String trackId = event.getAttribute(CotEvent.EVENT, "uid");
    if (parseTime(event, "stale") <= parseTime(event, "start")) {
      reportDelete(event, trackId, sink);
      return;
    }
    String[] typeParts = type.split("[-;]", -1);
    String callsign = event.findAttribute(CotEvent.CONTACT, "callsign");
    double speed = parseOptional(event, CotEvent.TRACK, "speed");
    double course = parseOptional(event, CotEvent.TRACK, "course");
    // Some clients send a negative speed or course for unknown.
    sink.onReport(
        new SensorReport(
            trackId,
            parseTime(event, "time"),
            parseNumber("lat", event.getAttribute(CotEvent.POINT, "lat")),
            parseNumber("lon", event.getAttribute(CotEvent.POINT, "lon")),
            parseOptional(event, CotEvent.POINT, "hae"),
            speed < 0 ? Double.NaN : speed,
            course < 0 ? Double.NaN : course,
            parseDomain(typeParts.length > 2 ? typeParts[2] : ""),
            parseAffiliation(typeParts[1]),
            callsign == null || callsign.isBlank() ? null : callsign.strip()),
        true);
  }

  /**
   * An echoed update is harmless, because it is not later than the track. An echoed delete could
   * hit a track that has only left a filter, or that was created again.
   */
  private void reportDelete(CotEvent event, String trackId, FeedSink sink) {
    if (event.findAttribute(CotEvent.FLOW_TAGS, flowTagName) != null) {
      sink.onEvent("repeated");
    } else {
      sink.onDelete(ReportFields.checkTrackId(trackId), parseTime(event, "time"), true);
    }
  }

  private static Domain parseDomain(String dimension) {
    return switch (dimension) {
      case "A", "P" -> Domain.AIR;
      case "G", "F" -> Domain.LAND;
      case "S", "U" -> Domain.SEA;
      default -> Domain.UNKNOWN;
    };
  }

  /** Joker and faker are friends that act as hostile in an exercise, so they stay unknown. */
  private static Affiliation parseAffiliation(String letter) {
    return switch (letter) {
      case "f", "a" -> Affiliation.FRIEND;
      case "h", "s" -> Affiliation.HOSTILE;
      case "n" -> Affiliation.NEUTRAL;
      default -> Affiliation.UNKNOWN;
    };
  }

  private static double parseOptional(CotEvent event, String path, String name) {
    String text = event.findAttribute(path, name);
    double value =
        "???".equals(text) || "nan".equalsIgnoreCase(text) ? Double.NaN : parseNumber(name, text);
    return UNKNOWN_VALUES.contains(value) ? Double.NaN : value;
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

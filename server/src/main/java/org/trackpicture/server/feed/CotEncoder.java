package org.trackpicture.server.feed;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;

/** Writes tracks as CoT events. It keeps no state, so all TAK clients share each update's bytes. */
final class CotEncoder implements StreamEncoder {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);
  private static final String UNKNOWN = "9999999.0";
  private static final long CONTROL_VALIDITY_MILLIS = 20_000;
  private static final long STALE_VALIDITY_MILLIS = 1_000;

  private final String flowTagName;

  CotEncoder(String clusterId) {
    flowTagName = CotDecoder.getFlowTagName(clusterId);
  }

  static String encodePong(long nowMillis) {
    return startControlEvent("takPong", "t-x-c-t-r", nowMillis).append("</event>").toString();
  }

  /**
   * ATAK takes {@code stale - start} as the validity from the time of receipt, so the interval is
   * only what remains of the track's freshness. {@code time} is the observation's.
   */
  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    TrackState track = step.track();
    Precision precision = context.settings().precision();
    Observation observation = track.observation();
    long observedAtMillis = context.getObservedAtMillis(track);
    long staleAtMillis =
        observedAtMillis + EncodingContext.getStaleAfterMillis(track.attributes().domain());
    StringBuilder xml =
        startEvent(
            track.id(),
            getType(track),
            observedAtMillis,
            Math.min(context.nowMillis(), staleAtMillis - STALE_VALIDITY_MILLIS),
            staleAtMillis);
    appendPoint(
        xml,
        formatNumber(precision.toDegrees(observation.latitude())),
        formatNumber(precision.toDegrees(observation.longitude())),
        formatNumber(precision.toMetres(observation.altitude())));
    String label = track.attributes().getShownLabel();
    xml.append("<detail>");
    if (!label.isEmpty()) {
      xml.append("<contact callsign=\"").append(escapeText(label)).append("\"/>");
    }
    if (observation.speed() != Observation.UNKNOWN || observation.course() != Observation.UNKNOWN) {
      xml.append("<track speed=\"")
          .append(formatNumber(precision.toMetresPerSecond(observation.speed())))
          .append("\" course=\"")
          .append(formatNumber(precision.toCourseDegrees(observation.course())))
          .append("\"/>");
    }
    output.putBytes(OutputBuffer.encodeText(xml.append("</detail></event>").toString()));
  }

  @Override
  public void encodeRemoval(Step step, EncodingContext context, OutputBuffer output) {
    TrackState track = step.track();
    StringBuilder xml =
        startControlEvent(
            track.id() + "-delete-" + track.version(), "t-x-d-d", context.nowMillis());
    xml.append("<detail><link uid=\"")
        .append(escapeText(track.id()))
        .append("\" relation=\"none\" type=\"")
        .append(getType(track))
        .append("\"/><__forcedelete/>");
    xml.append("<_flow-tags_ ")
        .append(flowTagName)
        .append("=\"")
        .append(formatTime(context.nowMillis()))
        .append("\"/>");
    output.putBytes(OutputBuffer.encodeText(xml.append("</detail></event>").toString()));
  }

  private static StringBuilder startControlEvent(String uid, String type, long nowMillis) {
    return appendPoint(
        startEvent(uid, type, nowMillis, nowMillis, nowMillis + CONTROL_VALIDITY_MILLIS),
        "0.0",
        "0.0",
        "0.0");
  }

  private static StringBuilder startEvent(
      String uid, String type, long timeMillis, long startMillis, long staleMillis) {
    return new StringBuilder(512)
        .append("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<event version=\"2.0\" uid=\"")
        .append(escapeText(uid))
        .append("\" type=\"")
        .append(type)
        .append("\" how=\"m-r\" time=\"")
        .append(formatTime(timeMillis))
        .append("\" start=\"")
        .append(formatTime(startMillis))
        .append("\" stale=\"")
        .append(formatTime(staleMillis))
        .append("\">");
  }

  private static StringBuilder appendPoint(
      StringBuilder xml, String latitude, String longitude, String altitude) {
    return xml.append("<point lat=\"")
        .append(latitude)
        .append("\" lon=\"")
        .append(longitude)
        .append("\" hae=\"")
        .append(altitude)
        .append("\" ce=\"" + UNKNOWN + "\" le=\"" + UNKNOWN + "\"/>");
  }

  private static String getType(TrackState track) {
    String affiliation =
        switch (track.attributes().getShownAffiliation()) {
          case FRIEND -> "f";
          case HOSTILE -> "h";
          case SUSPECT -> "s";
          case ASSUMED_FRIEND -> "a";
          case NEUTRAL -> "n";
          case UNKNOWN -> "u";
        };
    String dimension =
        switch (track.attributes().domain()) {
          case AIR -> "A";
          case LAND -> "G";
          case SEA -> "S";
          case UNKNOWN -> "X";
        };
    return "a-" + affiliation + "-" + dimension;
  }

  private static String formatTime(long millis) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(millis));
  }

  private static String formatNumber(double value) {
    return Double.isNaN(value) ? UNKNOWN : BigDecimal.valueOf(value).toPlainString();
  }

  /** Ids and labels hold no control characters, so these four replacements are enough. */
  static String escapeText(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;");
  }
}

package org.trackpicture.server.report;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** The syntax of outgoing CoT events. */
public final class CotXml {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private CotXml() {}

  public static StringBuilder startEvent(
      String uid, String type, long timeMillis, long startMillis, long staleMillis) {
    StringBuilder xml =
        new StringBuilder(512)
            .append("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<event version=\"2.0\"");
    appendAttribute(xml, "uid", uid);
    appendAttribute(xml, "type", type);
    appendAttribute(xml, "how", "m-r");
    appendTime(xml, "time", timeMillis);
    appendTime(xml, "start", startMillis);
    appendTime(xml, "stale", staleMillis);
    return xml.append('>');
  }

  public static void appendAttribute(StringBuilder xml, String name, String value) {
    appendEscapedAttribute(xml, name, escapeText(value));
  }

  public static void appendTime(StringBuilder xml, String name, long millis) {
    appendEscapedAttribute(xml, name, TIME_FORMAT.format(Instant.ofEpochMilli(millis)));
  }

  /** Writes NaN as the value that means unknown in a {@code point}. */
  public static void appendRequiredNumber(StringBuilder xml, String name, double value) {
    appendEscapedAttribute(
        xml, name, Double.isNaN(value) ? "9999999.0" : BigDecimal.valueOf(value).toPlainString());
  }

  /** Omits NaN. Outside a {@code point}, ATAK reads 9999999 as a measurement. */
  public static void appendOptionalNumber(StringBuilder xml, String name, double value) {
    if (!Double.isNaN(value)) {
      appendRequiredNumber(xml, name, value);
    }
  }

  /** {@code text} holds only characters that XML allows. */
  public static String escapeText(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;")
        .replace("\n", "&#10;");
  }

  private static void appendEscapedAttribute(StringBuilder xml, String name, String value) {
    xml.append(' ').append(name).append("=\"").append(value).append('"');
  }
}

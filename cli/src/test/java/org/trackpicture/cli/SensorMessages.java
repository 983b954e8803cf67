package org.trackpicture.cli;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;

/** Builds the messages of the sensor protocols. */
final class SensorMessages {
  /** MMSI 219000001 at 55.5 N 11.25 E, 10 knots, course 90, with no second. */
  static final String VESSEL_POSITION = "13@ndh@01T0kOqPOhN83Q?wp0000";

  private static final DateTimeFormatter SBS_TIME =
      DateTimeFormatter.ofPattern("yyyy/MM/dd,HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

  private SensorMessages() {}

  /** Returns a whole second, which rounding leaves unchanged. */
  static long getTimeBefore(long secondCount) {
    return (System.currentTimeMillis() / 1000 - secondCount) * 1000;
  }

  static String formatSbsPosition(String address, long timeMillis, double latitude) {
    return "MSG,3,1,1,%s,1,%s,%2$s,,10000,,,%s,18.5,,,0,0,0,0\r\n"
        .formatted(address, SBS_TIME.format(Instant.ofEpochMilli(timeMillis)), latitude);
  }

  static String formatSbsCallsign(String address, long timeMillis, String callsign) {
    return "MSG,1,1,1,%s,1,%s,%2$s,%s  ,,,,,,,,0,0,0,0\r\n"
        .formatted(address, SBS_TIME.format(Instant.ofEpochMilli(timeMillis)), callsign);
  }

  /** The altitude, speed and course are unknown. */
  static String formatCotEvent(String uid, String type, long timeMillis, double latitude) {
    return formatCotEvent(
        uid,
        type,
        timeMillis,
        latitude,
        "<track speed='9999999' course='9999999.0'/><contact callsign='ALPHA'/>");
  }

  static String formatCotDelete(String uid) {
    return formatCotDelete(uid, getTimeBefore(0), true);
  }

  static String formatCotDelete(String uid, long timeMillis, boolean isForced) {
    return formatCotEvent(
        "delete",
        "t-x-d-d",
        timeMillis,
        0,
        "<link uid='"
            + uid
            + "' relation='none' type='none'/>"
            + (isForced ? "<__forcedelete/>" : ""));
  }

  /** Returns one sentence. A {@code timeMillis} of 0 leaves out the tag block. */
  static String formatAisSentence(
      String fragmentFields, String payload, int fillBitCount, long timeMillis) {
    return (timeMillis == 0 ? "" : "\\" + addChecksum("c:" + timeMillis / 1000) + "\\")
        + "!"
        + addChecksum("AIVDM," + fragmentFields + ",A," + payload + "," + fillBitCount)
        + "\r\n";
  }

  static String formatAisSentence(String payload, long timeMillis) {
    return formatAisSentence("1,1,", payload, 0, timeMillis);
  }

  /** Returns the two sentences of a type 5 message, with sequence id 7. */
  static List<String> formatAisFragments(String payload, long timeMillis) {
    return List.of(
        formatAisSentence("2,1,7", payload.substring(0, 60), 0, timeMillis),
        formatAisSentence("2,2,7", payload.substring(60), 2, timeMillis));
  }

  static String formatCotEvent(
      String uid, String type, long timeMillis, double latitude, String detail) {
    return ("<event version='2.0' uid='%s' type='%s' how='m-g' time='%s' start='%3$s' stale='%s'>"
            + "<point lat='%s' lon='18.5' hae='9999999' ce='9999999' le='9999999'/><detail>%s</detail></event>")
        .formatted(
            uid,
            type,
            Instant.ofEpochMilli(timeMillis),
            Instant.ofEpochMilli(timeMillis + 600_000),
            latitude,
            detail);
  }

  private static String addChecksum(String text) {
    return text + "*%02X".formatted(text.chars().reduce(0, (left, right) -> left ^ right));
  }
}

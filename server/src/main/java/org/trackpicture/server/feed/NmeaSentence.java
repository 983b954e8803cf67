package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.LineReader;

/**
 * One AIS sentence of NMEA 0183.
 *
 * @param annotations the rest of its line: tag blocks and a logger's fields
 */
record NmeaSentence(
    int fragmentCount,
    int fragmentNumber,
    String sequenceId,
    String channel,
    String payload,
    int fillBitCount,
    String annotations) {
  private static final long MAX_FRAGMENT_COUNT = 9;

  /** NMEA 4.10 writes {@code g:1-2-ID}, and IEC 62320-1 {@code 1G2:ID}. */
  private static final Pattern TAG_GROUP =
      Pattern.compile("[\\\\,](?:g:\\d-\\d-|\\dG\\d:)(\\d{1,12})");

  private static final Pattern START = Pattern.compile("[!$][A-Z]{2}VD[MO]\\b");
  private static final Pattern SENTENCE =
      Pattern.compile(
          "[!$]([A-Z]{2}VD[MO],([1-9]),([1-9]),([0-9]{0,2}),([A-Z0-9]?),([0-W`-w]*),([0-5]))\\*([0-9A-Fa-f]{2})");

  /** Returns the line's AIS sentences. A JSON line can hold all fragments of a message. */
  static List<NmeaSentence> parseLine(String line) {
    List<NmeaSentence> sentences = new ArrayList<>();
    Matcher sentence = SENTENCE.matcher(line);
    String annotations = sentence.replaceAll("\n").strip();
    for (Matcher start = START.matcher(line); start.find(); ) {
      if (!sentence.region(start.start(), line.length()).lookingAt()) {
        throw new InvalidReportException(
            "sentence", line, "is not a complete AIS sentence of comma-separated fields");
      }
      verifyChecksum(sentence.group(1), sentence.group(8));
      sentences.add(
          new NmeaSentence(
              Integer.parseInt(sentence.group(2)),
              Integer.parseInt(sentence.group(3)),
              sentence.group(4),
              sentence.group(5),
              sentence.group(6),
              Integer.parseInt(sentence.group(7)),
              annotations));
    }
    // Each sentence's time is searched for in all of the annotations.
    if ((long) sentences.size() * annotations.length()
        > MAX_FRAGMENT_COUNT * LineReader.MAX_LINE_BYTES) {
      throw new InvalidReportException(
          "the line has %d AIS sentences and %d other characters; write one message per line"
              .formatted(sentences.size(), annotations.length()));
    }
    return sentences;
  }

  /** Returns the id of the tag block's sentence group, or "" if there is none. */
  String getGroupId() {
    Matcher group = TAG_GROUP.matcher(annotations);
    return group.find() ? group.group(1) : "";
  }

  static void verifyChecksum(String text, String checksum) {
    int expected = text.chars().reduce(0, (left, right) -> left ^ right);
    if (expected != Integer.parseInt(checksum, 16)) {
      throw new InvalidReportException(
          "checksum", checksum, "does not match the computed %02X".formatted(expected));
    }
  }
}

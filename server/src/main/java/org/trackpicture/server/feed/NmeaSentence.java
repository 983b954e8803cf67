package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trackpicture.server.report.InvalidReportException;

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
    return sentences;
  }

  static void verifyChecksum(String text, String checksum) {
    int expected = text.chars().reduce(0, (left, right) -> left ^ right);
    if (expected != Integer.parseInt(checksum, 16)) {
      throw new InvalidReportException(
          "checksum", checksum, "does not match the computed %02X".formatted(expected));
    }
  }
}

package org.trackpicture.server.feed;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Encodes AIS messages for tests. */
final class AisSentences {
  private AisSentences() {}

  static String encodePosition(
      int mmsi, double latitude, double longitude, int speed, int course, int second) {
    return encodeBits(1, 6)
        + encodeBits(0, 2)
        + encodeBits(mmsi, 30)
        + encodeBits(0, 12)
        + encodeBits(speed, 10)
        + "0"
        + encodeBits(Math.round(longitude * 600_000), 28)
        + encodeBits(Math.round(latitude * 600_000), 27)
        + encodeBits(course, 12)
        + encodeBits(511, 9)
        + encodeBits(second, 6)
        + encodeBits(0, 25);
  }

  static String encodeLongRangePosition(int mmsi, double latitude, double longitude) {
    return encodeBits(27, 6)
        + encodeBits(0, 2)
        + encodeBits(mmsi, 30)
        + encodeBits(0, 6)
        + encodeBits(Math.round(longitude * 600), 18)
        + encodeBits(Math.round(latitude * 600), 17)
        + encodeBits(0, 17);
  }

  /** Converts a type 1 message, whose fields from the speed on start four bits later. */
  static String convertToClassB(String bits) {
    return encodeBits(18, 6) + bits.substring(6, 46) + bits.substring(50) + "0000";
  }

  static String replaceField(String bits, int firstBit, int bitCount, long value) {
    return bits.substring(0, firstBit)
        + encodeBits(value, bitCount)
        + bits.substring(firstBit + bitCount);
  }

  static String encodeName(int mmsi, String name) {
    String text = encodeText(name + "@".repeat(20 - name.length()));
    return encodeBits(5, 6)
        + encodeBits(0, 2)
        + encodeBits(mmsi, 30)
        + "0".repeat(74)
        + text
        + "0".repeat(192);
  }

  static String encodeSafetyText(int mmsi, String text) {
    return encodeBits(14, 6) + encodeBits(0, 2) + encodeBits(mmsi, 30) + "00" + encodeText(text);
  }

  static String encodeAidToNavigation(int mmsi, String name, double latitude, double longitude) {
    String padded = name + "@".repeat(Math.max(0, 20 - name.length()));
    return encodeBits(21, 6)
        + encodeBits(0, 2)
        + encodeBits(mmsi, 30)
        + encodeBits(28, 5)
        + encodeText(padded.substring(0, 20))
        + "0"
        + encodeBits(Math.round(longitude * 600_000), 28)
        + encodeBits(Math.round(latitude * 600_000), 27)
        + encodeBits(0, 30)
        + encodeBits(7, 4)
        + encodeBits(61, 6)
        + encodeBits(0, 13)
        + encodeText(padded.substring(20));
  }

  private static String encodeText(String text) {
    return text.chars()
        .mapToObj(character -> encodeBits(character & 63, 6))
        .collect(Collectors.joining());
  }

  static String[] createSentences(String bits) {
    int fillBitCount = Math.floorMod(-bits.length(), 6);
    String padded = bits + "0".repeat(fillBitCount);
    StringBuilder payload = new StringBuilder();
    for (int bit = 0; bit < padded.length(); bit += 6) {
      int sextet = Integer.parseInt(padded.substring(bit, bit + 6), 2);
      payload.append((char) (sextet + (sextet < 40 ? 48 : 56)));
    }
    int count = (payload.length() + 29) / 30;
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                "!"
                    + addChecksum(
                        "AIVDM,%d,%d,%s,A,%s,%d"
                            .formatted(
                                count,
                                index + 1,
                                count > 1 ? "3" : "",
                                payload.substring(
                                    index * 30, Math.min(payload.length(), index * 30 + 30)),
                                index == count - 1 ? fillBitCount : 0)))
        .toArray(String[]::new);
  }

  static String addChecksum(String text) {
    return text + "*%02X".formatted(text.chars().reduce(0, (left, right) -> left ^ right));
  }

  private static String encodeBits(long value, int bitCount) {
    return Long.toBinaryString((value & ((1L << bitCount) - 1)) | (1L << bitCount)).substring(1);
  }
}

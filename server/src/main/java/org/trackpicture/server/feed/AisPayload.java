package org.trackpicture.server.feed;

import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.TransponderIds;

/** The bits of one AIS message, six per character. */
record AisPayload(String characters, int fillBitCount) {
  private static final int BITS_PER_CHARACTER = 6;

  int getBitCount() {
    return characters.length() * BITS_PER_CHARACTER - fillBitCount;
  }

  int readType() {
    return readUnsigned(0, 6);
  }

  String readTrackId() {
    return TransponderIds.formatMmsi(readUnsigned(8, 30));
  }

  /** Returns what follows the repeat indicator, which a repeater station increments. */
  String getContent() {
    return characters.substring(2);
  }

  int readUnsigned(int firstBit, int bitCount) {
    if (firstBit + bitCount > getBitCount()) {
      throw new InvalidReportException(
          "payload",
          characters,
          "has " + getBitCount() + " bits; expected at least " + (firstBit + bitCount));
    }
    int value = 0;
    for (int bit = firstBit; bit < firstBit + bitCount; bit++) {
      int sextet = characters.charAt(bit / BITS_PER_CHARACTER) - '0';
      sextet -= sextet > 40 ? 8 : 0;
      value = (value << 1) | ((sextet >> (BITS_PER_CHARACTER - 1 - bit % BITS_PER_CHARACTER)) & 1);
    }
    return value;
  }

  int readSigned(int firstBit, int bitCount) {
    return readUnsigned(firstBit, bitCount)
        << (Integer.SIZE - bitCount)
        >> (Integer.SIZE - bitCount);
  }

  String readText(int firstBit, int characterCount) {
    return readPaddedText(firstBit, characterCount).strip();
  }

  String readRemainingText(int firstBit) {
    return readPaddedText(firstBit, (getBitCount() - firstBit) / BITS_PER_CHARACTER);
  }

  /** Reads text up to its first {@code @}, which is padding, and keeps its spaces. */
  String readPaddedText(int firstBit, int characterCount) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < characterCount; index++) {
      int code = readUnsigned(firstBit + index * BITS_PER_CHARACTER, BITS_PER_CHARACTER);
      if (code == 0) {
        break;
      }
      text.append((char) (code < ' ' ? code + '@' : code));
    }
    return text.toString();
  }
}

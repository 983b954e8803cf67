package org.trackpicture.core.codec;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** What many ids or labels share: a prefix, and the format of the number that follows it. */
record TextTemplate(String prefix, Format format) {
  private static final String UUID_PATTERN = "########-####-####-####-############";
  private static final String LOWER_CASE_DIGITS = "0123456789abcdef";
  private static final String UPPER_CASE_DIGITS = "0123456789ABCDEF";
  private static final int MAX_DECIMAL_DIGITS = 15;

  /** In a hexadecimal format's {@code pattern}, each # is one of its {@code digits}. */
  enum Format {
    LOWER_CASE_UUID(UUID_PATTERN, LOWER_CASE_DIGITS),
    UPPER_CASE_UUID(UUID_PATTERN, UPPER_CASE_DIGITS),
    /** As in the id of an Android device. */
    LOWER_CASE_64_BITS("#".repeat(16), LOWER_CASE_DIGITS),
    /** As in an aircraft's address. */
    LOWER_CASE_24_BITS("######", LOWER_CASE_DIGITS),
    UPPER_CASE_24_BITS("######", UPPER_CASE_DIGITS),
    DECIMAL("", "0123456789"),
    NONE("", "");

    final String pattern;
    final String digits;

    Format(String pattern, String digits) {
      this.pattern = pattern;
      this.digits = digits;
    }

    /** Returns whether the number is too long for a {@code long}, and probably random. */
    boolean isRandom() {
      return pattern.length() > MAX_DECIMAL_DIGITS;
    }

    private boolean isDigitAt(String text, int index) {
      return index >= 0 && digits.indexOf(text.charAt(index)) >= 0;
    }

    private boolean matchesEnd(String text) {
      int start = text.length() - pattern.length();
      boolean matches = !pattern.isEmpty() && start >= 0;
      for (int index = 0; matches && index < pattern.length(); index++) {
        matches =
            pattern.charAt(index) == '#'
                ? isDigitAt(text, start + index)
                : text.charAt(start + index) == pattern.charAt(index);
      }
      return matches && !isDigitAt(text, start - 1);
    }
  }

  private static final Format[] FORMATS = Format.values();

  static TextTemplate parseText(String text) {
    for (Format format : FORMATS) {
      if (format.matchesEnd(text)) {
        return new TextTemplate(text.substring(0, text.length() - format.pattern.length()), format);
      }
    }
    int start = text.length();
    while (text.length() - start < MAX_DECIMAL_DIGITS
        && Format.DECIMAL.isDigitAt(text, start - 1)) {
      start--;
    }
    while (start < text.length() - 1 && text.charAt(start) == '0') {
      start++;
    }
    return new TextTemplate(
        text.substring(0, start), start == text.length() ? Format.NONE : Format.DECIMAL);
  }

  /** Writes UTF-16 code units, so that any string survives. */
  void writeTo(ByteWriter writer) {
    writer.writeUnsigned(prefix.length());
    prefix.chars().forEach(writer::writeUnsigned);
    writer.writeEnum(format);
  }

  static TextTemplate readFrom(ByteReader reader) {
    StringBuilder prefix = new StringBuilder();
    for (int count = reader.readUnsignedInt(); count > 0; count--) {
      prefix.append((char) reader.readUnsigned());
    }
    return new TextTemplate(prefix.toString(), reader.readEnum(FORMATS));
  }
}

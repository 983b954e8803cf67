package org.trackpicture.core.wire;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.ArrayList;
import java.util.List;

/**
 * The dense form of tracks, facts and requests. It supports the types of {@link RecordCodec}, but a
 * record has at most 8 components, and <b>any change of them changes the data format</b>.
 *
 * <p>A record is a byte that marks the components without a default value, followed by those. A
 * {@code long} whose name ends in {@code Millis} is its difference from the previous one, and an
 * {@link Interned} text can be an index, so one instance either writes or reads a whole sequence.
 */
public final class PackedCodec {
  /** Each index takes one byte. */
  private static final int MAX_TEXT_COUNT = 126;

  private static final ClassValue<ValueCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          return ValueCodec.ofStructure(type, true);
        }
      };

  private final List<String> texts = new ArrayList<>();
  private long lastMillis;

  public static void write(Record value, ByteWriter writer) {
    new PackedCodec().writeValue(value, value.getClass(), writer);
  }

  public static <T extends Record> T read(ByteReader reader, Class<T> type) {
    return new PackedCodec().readValue(reader, type);
  }

  /** {@code type} is a record, or an interface with {@link OneOf}. */
  public void writeValue(Object value, Class<?> type, ByteWriter writer) {
    CODECS.get(type).encoder().writeValue(value, writer, this);
  }

  public <T> T readValue(ByteReader reader, Class<T> type) {
    return type.cast(CODECS.get(type).decoder().readValue(reader, this));
  }

  /** Code 0 is the time 0, which means none, and code 1 is {@link Long#MAX_VALUE}. */
  public void writeTime(long timeMillis, ByteWriter writer) {
    if (timeMillis == 0 || timeMillis == Long.MAX_VALUE) {
      writer.writeSigned(Long.signum(timeMillis));
      return;
    }
    long difference = timeMillis - lastMillis;
    writer.writeSigned(difference >= 0 ? difference + 2 : difference);
    lastMillis = timeMillis;
  }

  public long readTime(ByteReader reader) {
    long code = reader.readSigned();
    if (code == 0 || code == 1) {
      return code * Long.MAX_VALUE;
    }
    lastMillis += code > 0 ? code - 2 : code;
    return lastMillis;
  }

  /** Code 0 is the empty text, code 1 precedes a new one, and the others are indexes. */
  void writeText(String text, ByteWriter writer) {
    int code = text.isEmpty() ? 0 : texts.indexOf(text) + 2;
    writer.writeByte(code);
    if (code == 1) {
      writer.writeString(addText(text));
    }
  }

  String readText(ByteReader reader) {
    int code = checkLimit("text code", reader.readByte(), texts.size() + 1);
    return code == 0 ? "" : code == 1 ? addText(reader.readString().intern()) : texts.get(code - 2);
  }

  private String addText(String text) {
    if (texts.size() < MAX_TEXT_COUNT) {
      texts.add(text);
    }
    return text;
  }
}

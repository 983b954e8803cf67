package org.trackpicture.core.wire;

/**
 * Encodes a Java record as the tagged fields of Protocol Buffers, so that builds with different
 * fields understand each other.
 *
 * <p>A field's number is its component's position, so <b>only append components</b> to a released
 * record. A reader skips a field that it does not know. An absent field is null if its component is
 * {@code @Nullable}, and otherwise 0, false, the first constant, empty, or a record of such values.
 * Those defaults are not written, so an appended component changes no byte until it is set.
 *
 * <p>A component is a boolean, an int or a long (see {@link Signed}), a double, an enum, a String,
 * a UUID, a BitSet, another record, or an array, List, Set or Map of these without nulls. Decoded
 * collections are unmodifiable and keep the writer's order. A type that declares {@code
 * writeTo(ByteWriter)} and a static {@code readFrom(ByteReader)} is embedded in that encoding.
 *
 * <p>Invalid bytes, and values that a record's constructor rejects, throw {@link
 * MalformedDataException}.
 */
public final class RecordCodec {
  private static final ClassValue<ValueCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          return ValueCodec.ofStructure(type, false);
        }
      };

  /** Tagged fields neither read nor change it. */
  private static final PackedCodec NO_CONTEXT = new PackedCodec();

  private RecordCodec() {}

  public static byte[] encode(Record value) {
    ByteWriter writer = new ByteWriter();
    CODECS.get(value.getClass()).encoder().writeValue(value, writer, NO_CONTEXT);
    return writer.toByteArray();
  }

  public static <T extends Record> T decode(byte[] bytes, Class<T> type) {
    return type.cast(CODECS.get(type).decoder().readValue(new ByteReader(bytes), NO_CONTEXT));
  }

  /** Writes {@code value} with a length prefix. */
  public static void write(Record value, ByteWriter writer) {
    writer.writeBytes(encode(value));
  }

  /** Reads what {@link #write} wrote. */
  public static <T extends Record> T read(ByteReader reader, Class<T> type) {
    return decode(reader.readBytes(), type);
  }
}

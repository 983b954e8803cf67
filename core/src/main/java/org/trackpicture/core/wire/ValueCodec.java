package org.trackpicture.core.wire;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one Java type. Its default value is the single byte 0. In a tagged record, a
 * value that is no varint has a length prefix.
 */
record ValueCodec(boolean isVarint, Encoder encoder, Decoder decoder) {
  static final ValueCodec TIME =
      new ValueCodec(
          (value, writer, context) -> context.writeTime((Long) value, writer),
          (reader, context) -> context.readTime(reader));

  interface Encoder {
    void writeValue(Object value, ByteWriter writer, PackedCodec context);
  }

  interface Decoder {
    Object readValue(ByteReader reader, PackedCodec context);
  }

  ValueCodec(Encoder encoder, Decoder decoder) {
    this(false, encoder, decoder);
  }

  /** Returns the codec of {@code type}. Throws if {@link RecordCodec} does not support it. */
  static ValueCodec of(AnnotatedType type, boolean isPacked) {
    if (type instanceof AnnotatedParameterizedType generic) {
      return ofContainer(
          (Class<?>) ((ParameterizedType) type.getType()).getRawType(),
          Arrays.stream(generic.getAnnotatedActualTypeArguments())
              .map(argument -> of(argument, isPacked))
              .toList());
    }
    Class<?> rawType = (Class<?>) type.getType();
    if (type.isAnnotationPresent(Sorted.class)) {
      return ofStateless(
              (value, writer) -> SortedNumbers.write((int[]) value, writer),
              reader -> reader.hasRemaining() ? SortedNumbers.read(reader) : new int[0])
          .withLengthPrefix();
    } else if (type instanceof AnnotatedArrayType array && rawType != byte[].class) {
      return ofArray(
          rawType.getComponentType(), of(array.getAnnotatedGenericComponentType(), isPacked));
    } else if (isPacked && type.isAnnotationPresent(Interned.class)) {
      return new ValueCodec(
          (value, writer, context) -> context.writeText((String) value, writer),
          (reader, context) -> context.readText(reader));
    } else if (isPacked && type.isAnnotationPresent(OneOf.class)) {
      return ofUnion(type.getAnnotation(OneOf.class).value(), true);
    }
    return ofClass(rawType, type.isAnnotationPresent(Signed.class), isPacked);
  }

  private static ValueCodec ofClass(Class<?> type, boolean isSigned, boolean isPacked) {
    ValueCodec codec = findScalarCodec(type, isSigned);
    if (codec != null) {
      return codec;
    }
    Method writeTo = Reflection.findMethod(type, "writeTo", ByteWriter.class);
    Method readFrom = Reflection.findMethod(type, "readFrom", ByteReader.class);
    codec =
        writeTo == null || readFrom == null
            ? ofStructure(type, isPacked)
            : ofStateless(
                (value, writer) -> Reflection.callMethod(writeTo, value, writer),
                reader -> Reflection.callFactory(readFrom, reader));
    return isPacked ? codec : codec.withLengthPrefix();
  }

  /** Returns the codec, without a length prefix, of a record or a type with {@link OneOf}. */
  static ValueCodec ofStructure(Class<?> type, boolean isPacked) {
    if (type.isAnnotationPresent(OneOf.class)) {
      return ofUnion(type.getAnnotation(OneOf.class).value(), isPacked);
    }
    RecordSchema schema = new RecordSchema(type, isPacked);
    return new ValueCodec(schema::writeRecord, schema::readRecord);
  }

  private static ValueCodec ofUnion(Class<?>[] types, boolean isPacked) {
    List<Class<?>> typeList = List.of(types);
    List<ValueCodec> codecs =
        typeList.stream().map(type -> ofClass(type, false, isPacked)).toList();
    return new ValueCodec(
        (value, writer, context) -> {
          int index = typeList.indexOf(value.getClass());
          codecs.get(index).encoder.writeValue(value, writer.writeByte(index), context);
        },
        (reader, context) -> {
          int index = checkLimit("class index", reader.readByte(), types.length - 1);
          return codecs.get(index).decoder.readValue(reader, context);
        });
  }

  private static @Nullable ValueCodec findScalarCodec(Class<?> type, boolean isSigned) {
    if (type == long.class || type == Long.class) {
      return ofVarint(isSigned, value -> (Long) value, number -> number);
    } else if (type == int.class || type == Integer.class) {
      int minimum = isSigned ? Integer.MIN_VALUE : 0;
      return ofVarint(
          isSigned,
          value -> (Integer) value,
          number ->
              (int) MalformedDataException.checkRange("int", number, minimum, Integer.MAX_VALUE));
    } else if (type == boolean.class || type == Boolean.class) {
      return ofVarint(false, value -> (Boolean) value ? 1 : 0, number -> number != 0);
    } else if (type == double.class || type == Double.class) {
      // With the bytes reversed, the zeros of a short mantissa are not written.
      return ofVarint(
          false,
          value -> Long.reverseBytes(Double.doubleToLongBits((Double) value)),
          number -> Double.longBitsToDouble(Long.reverseBytes(number)));
    } else if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      return ofVarint(
          false,
          value -> ((Enum<?>) value).ordinal(),
          number -> constants[checkLimit(type.getName(), number, constants.length - 1)]);
    } else if (type == String.class) {
      return ofStateless(
          (value, writer) -> writer.writeString((String) value), ByteReader::readString);
    } else if (type == byte[].class) {
      return ofBytes(value -> (byte[]) value, bytes -> bytes);
    } else if (type == BitSet.class) {
      return ofBytes(value -> ((BitSet) value).toByteArray(), BitSet::valueOf);
    }
    return type == UUID.class
        ? ofBytes(value -> encodeUuid((UUID) value), ValueCodec::decodeUuid)
        : null;
  }

  private static ValueCodec ofVarint(
      boolean isSigned, ToLongFunction<Object> toNumber, LongFunction<Object> fromNumber) {
    return new ValueCodec(
        true,
        isSigned
            ? (value, writer, context) -> writer.writeSigned(toNumber.applyAsLong(value))
            : (value, writer, context) -> writer.writeUnsigned(toNumber.applyAsLong(value)),
        (reader, context) ->
            fromNumber.apply(isSigned ? reader.readSigned() : reader.readUnsigned()));
  }

  private static ValueCodec ofBytes(
      Function<Object, byte[]> toBytes, Function<byte[], Object> fromBytes) {
    return ofStateless(
        (value, writer) -> writer.writeBytes(toBytes.apply(value)),
        reader -> fromBytes.apply(reader.readBytes()));
  }

  private static ValueCodec ofStateless(
      BiConsumer<Object, ByteWriter> valueWriter, Function<ByteReader, Object> valueReader) {
    return new ValueCodec(
        (value, writer, context) -> valueWriter.accept(value, writer),
        (reader, context) -> valueReader.apply(reader));
  }

  ValueCodec withLengthPrefix() {
    return new ValueCodec(
        (value, writer, context) -> {
          int offset = writer.getLength();
          encoder.writeValue(value, writer, context);
          writer.insertLength(offset);
        },
        (reader, context) -> decoder.readValue(reader.readSlice(), context));
  }

  private static byte[] encodeUuid(UUID id) {
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(id.getMostSignificantBits())
        .putLong(id.getLeastSignificantBits())
        .array();
  }

  private static UUID decodeUuid(byte[] bytes) {
    MalformedDataException.checkRange("UUID length", bytes.length, 2 * Long.BYTES, 2 * Long.BYTES);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new UUID(buffer.getLong(), buffer.getLong());
  }

  private static ValueCodec ofContainer(Class<?> type, List<ValueCodec> codecs) {
    if (type == List.class) {
      return ofSequence(codecs, value -> (Collection<?>) value, List::copyOf);
    } else if (type == Set.class) {
      return ofSequence(
          codecs,
          value -> (Collection<?>) value,
          elements -> Collections.unmodifiableSet(new LinkedHashSet<>(elements)));
    } else if (type == Map.class) {
      return ofSequence(codecs, value -> flattenMap((Map<?, ?>) value), ValueCodec::createMap);
    }
    throw new IllegalArgumentException(type.getName() + " is not a List, a Set or a Map");
  }

  private static List<Object> flattenMap(Map<?, ?> map) {
    List<Object> keysAndValues = new ArrayList<>();
    map.forEach((key, value) -> Collections.addAll(keysAndValues, key, value));
    return keysAndValues;
  }

  private static Map<Object, Object> createMap(List<Object> keysAndValues) {
    Map<Object, Object> map = new LinkedHashMap<>();
    for (int index = 0; index < keysAndValues.size(); index += 2) {
      map.put(keysAndValues.get(index), keysAndValues.get(index + 1));
    }
    return Collections.unmodifiableMap(map);
  }

  private static ValueCodec ofArray(Class<?> elementType, ValueCodec elementCodec) {
    return ofSequence(
        List.of(elementCodec),
        array ->
            IntStream.range(0, Array.getLength(array))
                .mapToObj(index -> Array.get(array, index))
                .toList(),
        elements -> {
          Object array = Array.newInstance(elementType, elements.size());
          for (int index = 0; index < elements.size(); index++) {
            Array.set(array, index, elements.get(index));
          }
          return array;
        });
  }

  /** Packs elements without tags. They use {@code codecs} in rotation. */
  private static ValueCodec ofSequence(
      List<ValueCodec> codecs,
      Function<Object, Collection<?>> elementGetter,
      Function<List<Object>, Object> factory) {
    Encoder encoder =
        (value, writer, context) -> {
          int index = 0;
          for (Object element : elementGetter.apply(value)) {
            codecs.get(index++ % codecs.size()).encoder.writeValue(element, writer, context);
          }
        };
    Decoder decoder =
        (reader, context) -> {
          List<Object> elements = new ArrayList<>();
          while (reader.hasRemaining()) {
            codecs.forEach(codec -> elements.add(codec.decoder.readValue(reader, context)));
          }
          return factory.apply(elements);
        };
    return new ValueCodec(encoder, decoder).withLengthPrefix();
  }
}

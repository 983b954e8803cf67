package org.trackpicture.core.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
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
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The encoding of one Java type as the value of a Protocol Buffers field, without the tag. */
sealed interface ValueCodec {
  int getWireType();

  void writeValue(Object value, CodedOutputStream output) throws IOException;

  Object readValue(CodedInputStream input) throws IOException;

  /** Returns the value of an absent field, which is that of the varint 0 or of no bytes. */
  Object createDefaultValue();

  /** Writes the tag and {@code value}, unless it is the default and presence does not matter. */
  void writeField(int fieldNumber, Object value, boolean hasPresence, CodedOutputStream output)
      throws IOException;

  /** A type whose values are varints. */
  record Varint(ToLongFunction<Object> encoder, LongFunction<Object> decoder)
      implements ValueCodec {
    @Override
    public int getWireType() {
      return WireFormat.WIRETYPE_VARINT;
    }

    @Override
    public void writeValue(Object value, CodedOutputStream output) throws IOException {
      output.writeUInt64NoTag(encoder.applyAsLong(value));
    }

    @Override
    public Object readValue(CodedInputStream input) throws IOException {
      return decoder.apply(input.readUInt64());
    }

    @Override
    public Object createDefaultValue() {
      return decoder.apply(0);
    }

    @Override
    public void writeField(
        int fieldNumber, Object value, boolean hasPresence, CodedOutputStream output)
        throws IOException {
      long number = encoder.applyAsLong(value);
      if (hasPresence || number != 0) {
        output.writeUInt64(fieldNumber, number);
      }
    }
  }

  /** A type whose values are bytes with a length prefix. */
  record Delimited(Function<Object, byte[]> encoder, Function<byte[], Object> decoder)
      implements ValueCodec {
    @Override
    public int getWireType() {
      return WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }

    @Override
    public void writeValue(Object value, CodedOutputStream output) throws IOException {
      output.writeByteArrayNoTag(encoder.apply(value));
    }

    @Override
    public Object readValue(CodedInputStream input) throws IOException {
      return decoder.apply(input.readByteArray());
    }

    @Override
    public Object createDefaultValue() {
      return decoder.apply(new byte[0]);
    }

    @Override
    public void writeField(
        int fieldNumber, Object value, boolean hasPresence, CodedOutputStream output)
        throws IOException {
      byte[] bytes = encoder.apply(value);
      if (hasPresence || bytes.length > 0) {
        output.writeByteArray(fieldNumber, bytes);
      }
    }
  }

  /** Returns the codec of {@code type}. Throws if {@link RecordCodec} does not support it. */
  static ValueCodec of(AnnotatedType type) {
    if (type instanceof AnnotatedParameterizedType generic) {
      return ofContainer(
          (Class<?>) ((ParameterizedType) type.getType()).getRawType(),
          generic.getAnnotatedActualTypeArguments());
    }
    Class<?> rawType = (Class<?>) type.getType();
    if (type.isAnnotationPresent(Sorted.class)) {
      return new Delimited(
          value -> SortedNumbers.write((int[]) value, new ByteWriter()).toByteArray(),
          bytes -> bytes.length == 0 ? new int[0] : SortedNumbers.read(new ByteReader(bytes)));
    }
    if (type instanceof AnnotatedArrayType array && rawType != byte[].class) {
      return ofArray(rawType.getComponentType(), of(array.getAnnotatedGenericComponentType()));
    }
    ValueCodec codec = findVarintCodec(rawType, type.isAnnotationPresent(Signed.class));
    return codec != null ? codec : ofDelimited(rawType);
  }

  private static @Nullable ValueCodec findVarintCodec(Class<?> type, boolean isSigned) {
    boolean isInt = type == int.class || type == Integer.class;
    if (isInt || type == long.class || type == Long.class) {
      return new Varint(
          value -> {
            long number = ((Number) value).longValue();
            return isSigned ? CodedOutputStream.encodeZigZag64(number) : number;
          },
          encoded -> {
            long number = isSigned ? CodedInputStream.decodeZigZag64(encoded) : encoded;
            if (!isInt) {
              return number;
            }
            return checkRange(number, isSigned ? Integer.MIN_VALUE : 0, Integer.MAX_VALUE, type);
          });
    } else if (type == boolean.class || type == Boolean.class) {
      return new Varint(value -> (Boolean) value ? 1 : 0, number -> number != 0);
    } else if (type == double.class || type == Double.class) {
      // With the bytes reversed, the zeros of a short mantissa are not written.
      return new Varint(
          value -> Long.reverseBytes(Double.doubleToLongBits((Double) value)),
          number -> Double.longBitsToDouble(Long.reverseBytes(number)));
    } else if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      return new Varint(
          value -> ((Enum<?>) value).ordinal(),
          number -> constants[checkRange(number, 0, constants.length - 1, type)]);
    }
    return null;
  }

  private static int checkRange(long number, int minimum, int maximum, Class<?> type) {
    if (number < minimum || number > maximum) {
      throw new MalformedDataException(
          "value " + number + " is outside the range of " + type.getSimpleName());
    }
    return (int) number;
  }

  private static ValueCodec ofDelimited(Class<?> type) {
    if (type == byte[].class) {
      return new Delimited(value -> (byte[]) value, bytes -> bytes);
    } else if (type == String.class) {
      return new Delimited(
          value -> ((String) value).getBytes(StandardCharsets.UTF_8),
          bytes -> new String(bytes, StandardCharsets.UTF_8));
    } else if (type == BitSet.class) {
      return new Delimited(value -> ((BitSet) value).toByteArray(), BitSet::valueOf);
    } else if (type == UUID.class) {
      return new Delimited(value -> encodeUuid((UUID) value), ValueCodec::decodeUuid);
    }
    Method writeTo = Reflection.findMethod(type, "writeTo", ByteWriter.class);
    Method readFrom = Reflection.findMethod(type, "readFrom", ByteReader.class);
    if (writeTo != null && readFrom != null) {
      return new Delimited(
          value -> {
            ByteWriter writer = new ByteWriter();
            Reflection.callWriter(writeTo, value, writer);
            return writer.toByteArray();
          },
          bytes -> Reflection.callFactory(readFrom, new ByteReader(bytes)));
    }
    RecordSchema schema = RecordSchema.of(type);
    return new Delimited(schema::encodeRecord, schema::decodeRecord);
  }

  private static byte[] encodeUuid(UUID id) {
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(id.getMostSignificantBits())
        .putLong(id.getLeastSignificantBits())
        .array();
  }

  private static UUID decodeUuid(byte[] bytes) {
    if (bytes.length != 2 * Long.BYTES) {
      throw new MalformedDataException("a UUID has 16 bytes, not " + bytes.length);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new UUID(buffer.getLong(), buffer.getLong());
  }

  private static ValueCodec ofContainer(Class<?> type, AnnotatedType[] typeArguments) {
    List<ValueCodec> codecs = Arrays.stream(typeArguments).map(ValueCodec::of).toList();
    if (type == List.class) {
      return ofSequence(codecs, value -> (Collection<?>) value, Collections::unmodifiableList);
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
    return new Delimited(
        value ->
            CodedStreams.encode(
                output -> {
                  int index = 0;
                  for (Object element : elementGetter.apply(value)) {
                    codecs.get(index++ % codecs.size()).writeValue(element, output);
                  }
                }),
        bytes -> {
          List<Object> elements = new ArrayList<>();
          CodedStreams.decodeRepeatedly(
              bytes,
              input -> {
                for (ValueCodec codec : codecs) {
                  elements.add(codec.readValue(input));
                }
              });
          return factory.apply(elements);
        });
  }
}

package org.trackpicture.core.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The components of one record class, in the form of {@link RecordCodec} or {@link PackedCodec}.
 */
final class RecordSchema {
  // A tag of Protocol Buffers holds the component's index plus 1 above the wire type.
  private static final int WIRE_TYPE_BITS = 3;
  private static final int VARINT = 0;
  private static final int LENGTH_DELIMITED = 2;

  /** The encoding of every default value. */
  private static final byte[] ZERO = {0};

  private static final Object[] NO_ARGUMENTS = {};

  private record Field(Method accessor, ValueCodec codec, boolean isNullable) {}

  private final Field[] fields;
  private final Constructor<?> constructor;
  private final boolean isPacked;

  /** The default values that packed records share, once one has been seen. */
  private final @Nullable Object[] sharedDefaults;

  RecordSchema(Class<?> type, boolean isPacked) {
    RecordComponent[] components = type.getRecordComponents();
    if (components == null || (isPacked && components.length > Byte.SIZE)) {
      throw new IllegalArgumentException(
          type.getName() + " needs writeTo(ByteWriter) and readFrom(ByteReader)");
    }
    this.isPacked = isPacked;
    fields = Arrays.stream(components).map(this::createField).toArray(Field[]::new);
    sharedDefaults = new Object[fields.length];
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException exception) {
      throw new IllegalStateException(type.getName() + " has no canonical constructor", exception);
    }
    constructor.setAccessible(true);
  }

  private Field createField(RecordComponent component) {
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    return new Field(
        accessor,
        isPacked && component.getType() == long.class && component.getName().endsWith("Millis")
            ? ValueCodec.TIME
            : ValueCodec.of(component.getAnnotatedType(), isPacked),
        component.getAnnotatedType().isAnnotationPresent(Nullable.class));
  }

  void writeRecord(Object value, ByteWriter writer, PackedCodec context) {
    int maskOffset = writer.getLength();
    int mask = 0;
    if (isPacked) {
      writer.writeByte(0);
    }
    for (int index = 0; index < fields.length; index++) {
      Field field = fields[index];
      Object fieldValue = Reflection.callMethod(field.accessor, value, NO_ARGUMENTS);
      if (fieldValue != null) {
        mask |= writeField(index, fieldValue, writer, context) ? 1 << index : 0;
      } else if (!field.isNullable) {
        throw new IllegalArgumentException(field.accessor + " is null, but not @Nullable");
      }
    }
    if (isPacked) {
      writer.setByte(maskOffset, mask);
    }
  }

  /** Writes nothing and returns false if an absent field has {@code value}. */
  @SuppressWarnings("ReferenceEquality")
  private boolean writeField(int index, Object value, ByteWriter writer, PackedCodec context) {
    boolean isNullable = fields[index].isNullable;
    if (!isNullable
        && (value == sharedDefaults[index] || (value instanceof List<?> list && list.isEmpty()))) {
      return false;
    }
    int startOffset = writer.getLength();
    if (!isPacked) {
      writer.writeUnsigned(getTag(index));
    }
    int valueOffset = writer.getLength();
    fields[index].codec.encoder().writeValue(value, writer, context);
    if (isNullable || !writer.hasOnlyZeroAt(valueOffset)) {
      return true;
    }
    writer.truncateBytes(startOffset);
    if (isPacked && value instanceof Record && sharedDefaults[index] == null) {
      sharedDefaults[index] = value;
    }
    return false;
  }

  private int getTag(int index) {
    return (index + 1) << WIRE_TYPE_BITS
        | (fields[index].codec.isVarint() ? VARINT : LENGTH_DELIMITED);
  }

  /** Tagged fields end with {@code reader}. */
  Object readRecord(ByteReader reader, PackedCodec context) {
    @Nullable Object[] values = new Object[fields.length];
    while (!isPacked && reader.hasRemaining()) {
      readTaggedField(reader, context, values);
    }
    int mask = isPacked ? reader.readByte() : 0;
    for (int index = 0; index < values.length; index++) {
      if ((mask >> index & 1) != 0) {
        values[index] = fields[index].codec.decoder().readValue(reader, context);
      } else if (values[index] == null && !fields[index].isNullable) {
        values[index] = getDefaultValue(index, context);
      }
    }
    return Reflection.callFactory(constructor, values);
  }

  /** A tagged record can hold arrays, so it gets its own instances. */
  private Object getDefaultValue(int index, PackedCodec context) {
    Object value = sharedDefaults[index];
    if (value == null) {
      value = fields[index].codec.decoder().readValue(new ByteReader(ZERO), context);
      sharedDefaults[index] = isPacked ? value : null;
    }
    return value;
  }

  private void readTaggedField(ByteReader reader, PackedCodec context, @Nullable Object[] values) {
    int tag = reader.readUnsignedInt();
    int index = (tag >> WIRE_TYPE_BITS) - 1;
    int wireType = tag & ((1 << WIRE_TYPE_BITS) - 1);
    if (index >= fields.length && wireType == VARINT) {
      reader.readUnsigned();
    } else if (index >= fields.length && wireType == LENGTH_DELIMITED) {
      reader.readSlice();
    } else if (index >= 0 && index < fields.length && tag == getTag(index)) {
      values[index] = fields[index].codec.decoder().readValue(reader, context);
    } else {
      throw new MalformedDataException("tag " + tag + " is invalid in " + constructor.getName());
    }
  }
}

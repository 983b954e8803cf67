package org.trackpicture.core.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tagged fields of one record class. A field's number is its component's index plus 1. */
final class RecordSchema {
  private static final ClassValue<RecordSchema> SCHEMAS =
      new ClassValue<>() {
        @Override
        protected RecordSchema computeValue(Class<?> type) {
          return new RecordSchema(type);
        }
      };

  private record Field(Method accessor, ValueCodec codec, boolean isNullable) {
    static Field of(RecordComponent component) {
      AnnotatedType type = component.getAnnotatedType();
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      return new Field(accessor, ValueCodec.of(type), type.isAnnotationPresent(Nullable.class));
    }
  }

  private final List<Field> fields;
  private final Constructor<?> constructor;

  private RecordSchema(Class<?> type) {
    if (!type.isRecord()) {
      throw new IllegalArgumentException(
          type.getName() + " is no record, and lacks writeTo(ByteWriter) or readFrom(ByteReader)");
    }
    RecordComponent[] components = type.getRecordComponents();
    fields = Arrays.stream(components).map(Field::of).toList();
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException exception) {
      throw new IllegalStateException(type.getName() + " has no canonical constructor", exception);
    }
    constructor.setAccessible(true);
  }

  static RecordSchema of(Class<?> type) {
    return SCHEMAS.get(type);
  }

  byte[] encodeRecord(Object value) {
    return CodedStreams.encode(
        output -> {
          for (int index = 0; index < fields.size(); index++) {
            Field field = fields.get(index);
            Object fieldValue = Reflection.callAccessor(field.accessor, value);
            if (fieldValue != null) {
              field.codec.writeField(index + 1, fieldValue, field.isNullable, output);
            } else if (!field.isNullable) {
              throw new IllegalArgumentException(field.accessor + " is null, but not @Nullable");
            }
          }
        });
  }

  Object decodeRecord(byte[] bytes) {
    @Nullable Object[] values = new Object[fields.size()];
    CodedStreams.decodeRepeatedly(bytes, input -> readField(input, values));
    for (int index = 0; index < values.length; index++) {
      if (values[index] == null && !fields.get(index).isNullable) {
        values[index] = fields.get(index).codec.createDefaultValue();
      }
    }
    return Reflection.callFactory(constructor, values);
  }

  private void readField(CodedInputStream input, @Nullable Object[] values) throws IOException {
    int tag = input.readTag();
    int index = WireFormat.getTagFieldNumber(tag) - 1;
    if (index >= fields.size()) {
      input.skipField(tag);
      return;
    }
    Field field = fields.get(index);
    if (WireFormat.getTagWireType(tag) != field.codec.getWireType()) {
      throw new MalformedDataException(
          "wire type " + WireFormat.getTagWireType(tag) + " does not match " + field.accessor);
    }
    values[index] = field.codec.readValue(input);
  }
}

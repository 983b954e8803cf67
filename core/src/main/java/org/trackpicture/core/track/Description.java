package org.trackpicture.core.track;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** A value for each {@link Field}, or null where none is stated. Immutable. */
public final class Description {
  public static final Description NONE = new Description(null, null, null, null);

  /** Indexed by the ordinal of the field. It ends with the last stated one. */
  private final @Nullable Object[] values;

  public Description(
      @Nullable Domain domain,
      @Nullable Affiliation affiliation,
      @Nullable String label,
      @Nullable String cotType) {
    this(new Object[] {domain, affiliation, label, cotType});
  }

  private Description(@Nullable Object[] values) {
    int length = values.length;
    while (length > 0 && values[length - 1] == null) {
      length--;
    }
    this.values = length == values.length ? values : Arrays.copyOf(values, length);
  }

  /** Returns the description with the result of {@code getValue} for each field, in their order. */
  public static Description fromValues(Function<Field, @Nullable Object> getValue) {
    @Nullable Object[] values = new Object[Field.ALL.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = getValue.apply(Field.ALL.get(index));
    }
    return new Description(values);
  }

  public static Description ofLabel(String label) {
    return new Description(null, null, label, null);
  }

  public @Nullable Object getValue(Field field) {
    return field.ordinal() < values.length ? values[field.ordinal()] : null;
  }

  public Description withValue(Field field, @Nullable Object value) {
    return Objects.equals(value, getValue(field))
        ? this
        : fromValues(other -> other == field ? value : getValue(other));
  }

  public @Nullable Domain domain() {
    return (Domain) getValue(Field.DOMAIN);
  }

  public @Nullable Affiliation affiliation() {
    return (Affiliation) getValue(Field.AFFILIATION);
  }

  public @Nullable String label() {
    return (String) getValue(Field.LABEL);
  }

  public @Nullable String cotType() {
    return (String) getValue(Field.COT_TYPE);
  }

  /** Returns true for a track of an exercise or a simulation. */
  public @Nullable Boolean exercise() {
    return (Boolean) getValue(Field.EXERCISE);
  }

  /** Returns the security marking. */
  public @Nullable String marking() {
    return (String) getValue(Field.MARKING);
  }

  public @Nullable String squawk() {
    return (String) getValue(Field.SQUAWK);
  }

  public @Nullable String icaoAddress() {
    return (String) getValue(Field.ICAO_ADDRESS);
  }

  /** Returns the name of a TAK contact's team. */
  public @Nullable String team() {
    return (String) getValue(Field.TEAM);
  }

  /** Returns a TAK contact's role in its team. */
  public @Nullable String role() {
    return (String) getValue(Field.ROLE);
  }

  /** Returns the sum of {@link Field#getBit} over the stated fields. */
  public int getFieldMask() {
    int mask = 0;
    for (int index = 0; index < values.length; index++) {
      mask |= values[index] == null ? 0 : 1 << index;
    }
    return mask;
  }

  /** Returns this description with the values of {@code earlier} in place of its nulls. */
  public Description inheritFrom(Description earlier) {
    return fromValues(field -> getValue(field) != null ? getValue(field) : earlier.getValue(field));
  }

  /** Returns this description with null in place of each unknown value. */
  public Description removeUnknownValues() {
    Description known = this;
    for (Field field : Field.ALL) {
      Object value = getValue(field);
      known = value == null || Field.isKnown(value) ? known : known.withValue(field, null);
    }
    return known;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeUnsigned(getFieldMask());
    for (Field field : Field.ALL) {
      Object value = getValue(field);
      if (value != null) {
        field.writeValue(value, writer);
      }
    }
  }

  public static Description readFrom(ByteReader reader) {
    int mask = reader.readUnsignedInt();
    return fromValues(field -> (mask & field.getBit()) == 0 ? null : field.readValue(reader));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Description description && Arrays.equals(values, description.values);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(values);
  }

  @Override
  public String toString() {
    return Field.ALL.stream()
        .filter(field -> getValue(field) != null)
        .map(field -> field + "=" + getValue(field))
        .collect(Collectors.joining(", ", "Description[", "]"));
  }
}

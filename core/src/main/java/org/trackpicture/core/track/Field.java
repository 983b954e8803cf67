package org.trackpicture.core.track;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.List;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** What a source can state about a track. Ordinals are part of the disk and wire formats. */
@SuppressWarnings("ImmutableEnumChecker")
public enum Field {
  DOMAIN(List.of(Domain.values())),
  AFFILIATION(List.of(Affiliation.values())),
  LABEL,
  COT_TYPE,
  EXERCISE(List.of(false, true)),
  MARKING,
  SQUAWK,
  ICAO_ADDRESS,
  TEAM,
  ROLE;

  public static final List<Field> ALL = List.of(values());

  private final List<?> choices;

  Field() {
    this(List.of());
  }

  Field(List<?> choices) {
    this.choices = choices;
  }

  /** Returns the permitted values, or an empty list if the value is a text. */
  public List<?> getChoices() {
    return choices;
  }

  public int getBit() {
    return 1 << ordinal();
  }

  /** Returns false for a value by which a source says that it does not know. */
  public static boolean isKnown(Object value) {
    return value != Domain.UNKNOWN && value != Affiliation.UNKNOWN && !value.equals("");
  }

  public void checkValue(Object value) {
    if (choices.isEmpty() ? !(value instanceof String) : !choices.contains(value)) {
      throw new IllegalArgumentException(value + " is not a value of " + this);
    }
  }

  void writeValue(Object value, ByteWriter writer) {
    if (choices.isEmpty()) {
      writer.writeString((String) value);
    } else {
      writer.writeByte(choices.indexOf(value));
    }
  }

  Object readValue(ByteReader reader) {
    return choices.isEmpty() ? reader.readString() : getChoice(reader.readByte());
  }

  public Object getChoice(int index) {
    return choices.get(checkLimit(name(), index, choices.size() - 1));
  }
}

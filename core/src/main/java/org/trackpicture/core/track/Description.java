package org.trackpicture.core.track;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** What a sensor says that a track is. A null value means unchanged. */
public record Description(
    @Nullable Domain domain,
    @Nullable Affiliation affiliation,
    @Nullable String label,
    @Nullable String cotType) {
  public static final Description NONE = new Description(null, null, null, null);

  // The first byte holds two enum codes (0 for null, otherwise the ordinal plus 1) and two flags.
  private static final int ENUM_BITS = 3;
  private static final int HAS_LABEL = 0x40;
  private static final int HAS_COT_TYPE = 0x80;
  private static final Domain[] DOMAINS = Domain.values();
  private static final Affiliation[] AFFILIATIONS = Affiliation.values();

  public static Description ofLabel(String label) {
    return new Description(null, null, label, null);
  }

  /** Returns this description with the values of {@code earlier} in place of its nulls. */
  public Description inheritFrom(Description earlier) {
    return new Description(
        domain != null ? domain : earlier.domain,
        affiliation != null ? affiliation : earlier.affiliation,
        label != null ? label : earlier.label,
        cotType != null ? cotType : earlier.cotType);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte(
        toCode(domain)
            | toCode(affiliation) << ENUM_BITS
            | (label == null ? 0 : HAS_LABEL)
            | (cotType == null ? 0 : HAS_COT_TYPE));
    if (label != null) {
      writer.writeString(label);
    }
    if (cotType != null) {
      writer.writeString(cotType);
    }
  }

  public static Description readFrom(ByteReader reader) {
    int header = reader.readByte();
    return new Description(
        fromCode(header, DOMAINS),
        fromCode(header >> ENUM_BITS, AFFILIATIONS),
        (header & HAS_LABEL) == 0 ? null : reader.readString(),
        (header & HAS_COT_TYPE) == 0 ? null : reader.readString());
  }

  private static int toCode(@Nullable Enum<?> value) {
    return value == null ? 0 : value.ordinal() + 1;
  }

  private static <T> @Nullable T fromCode(int bits, T[] values) {
    int code = bits & ((1 << ENUM_BITS) - 1);
    if (code > values.length) {
      throw new MalformedDataException("enum code " + code + " exceeds " + values.length);
    }
    return code == 0 ? null : values[code - 1];
  }
}

package org.trackpicture.core.track;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The values, those not null in {@code description}, in which {@code source} contradicts a track.
 */
public record Conflict(String source, Description description) {
  /** Returns null if {@code description} has no value. */
  static @Nullable Conflict createIfAny(String source, Description description) {
    return description.equals(Description.NONE) ? null : new Conflict(source, description);
  }

  public void writeTo(ByteWriter writer) {
    Domain domain = description.domain();
    Affiliation affiliation = description.affiliation();
    String label = description.label();
    String cotType = description.cotType();
    writer
        .writeString(source)
        .writeByte(
            (domain == null ? 0 : domain.ordinal() + 1)
                | (affiliation == null ? 0 : affiliation.ordinal() + 1) << 3
                | (label == null ? 0 : 0x40)
                | (cotType == null ? 0 : 0x80));
    if (label != null) writer.writeString(label);
    if (cotType != null) writer.writeString(cotType);
  }

  public static Conflict readFrom(ByteReader reader) {
    String source = reader.readString();
    int header = reader.readByte();
    return new Conflict(
        source,
        new Description(
            (header & 7) == 0 ? null : (Domain) Field.DOMAIN.getChoice((header & 7) - 1),
            (header >> 3 & 7) == 0
                ? null
                : (Affiliation) Field.AFFILIATION.getChoice((header >> 3 & 7) - 1),
            (header & 0x40) == 0 ? null : reader.readString(),
            (header & 0x80) == 0 ? null : reader.readString()));
  }
}

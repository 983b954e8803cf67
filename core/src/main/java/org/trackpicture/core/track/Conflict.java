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
    description.writeTo(writer.writeString(source));
  }

  public static Conflict readFrom(ByteReader reader) {
    return new Conflict(reader.readString(), Description.readFrom(reader));
  }
}

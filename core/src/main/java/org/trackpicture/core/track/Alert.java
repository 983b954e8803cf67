package org.trackpicture.core.track;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * An alert that a track shows.
 *
 * @param detail its CoT detail elements, or empty
 * @param statedAtMillis by the clock of its device
 * @param validitySeconds its stated validity while no report has followed it, and otherwise 0
 * @param isOrderUncertain whether a cancellation or a drop may have followed it
 */
public record Alert(
    AlertKind kind,
    String cotType,
    String detail,
    String source,
    long statedAtMillis,
    long validUntilMillis,
    int validitySeconds,
    boolean isOrderUncertain) {
  public Alert withDetail(String newDetail) {
    return new Alert(
        kind,
        cotType,
        newDetail,
        source,
        statedAtMillis,
        validUntilMillis,
        validitySeconds,
        isOrderUncertain);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeEnum(kind).writeString(cotType).writeString(detail).writeString(source);
    writer.writeSigned(statedAtMillis).writeSigned(validUntilMillis);
    writer.writeUnsigned(validitySeconds).writeBoolean(isOrderUncertain);
  }

  public static Alert readFrom(ByteReader reader) {
    return new Alert(
        reader.readEnum(AlertKind.values()),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readSigned(),
        reader.readSigned(),
        reader.readUnsignedInt(),
        reader.readBoolean());
  }
}

package org.trackpicture.core.track;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The state of an active alert. The track shows the alert's CoT type and detail, and gets the base
 * values back when the alert ends.
 *
 * @param baseSource the source that set {@code baseCotType}
 * @param isStandalone whether the track began as this alert and was never reported as anything else
 */
public record Alert(
    String baseCotType,
    String baseSource,
    int baseValiditySeconds,
    long validUntilMillis,
    boolean isStandalone) {
  public static final Alert NONE = new Alert("", "", 0, 0, false);

  public void writeTo(ByteWriter writer) {
    writer
        .writeString(baseCotType)
        .writeString(baseSource)
        .writeUnsigned(baseValiditySeconds)
        .writeSigned(validUntilMillis)
        .writeBoolean(isStandalone);
  }

  public static Alert readFrom(ByteReader reader) {
    return new Alert(
        reader.readString(),
        reader.readString(),
        reader.readUnsignedInt(),
        reader.readSigned(),
        reader.readBoolean());
  }
}

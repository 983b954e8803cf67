package org.trackpicture.core.link;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * What a post tells its neighbours about its cluster time.
 *
 * @param clockCount the number of clocks that the post reads now, including its own
 * @param isVerified whether other clocks have confirmed its cluster time since the process started
 * @param stepMillis how far cluster time has stepped forward within the expiry time, or 0
 * @param stepAgeMillis the monotonic time since that step
 */
public record ClockStatus(int clockCount, boolean isVerified, long stepMillis, long stepAgeMillis) {
  public static final ClockStatus UNVERIFIED = new ClockStatus(1, false, 0, 0);

  private static final int IS_VERIFIED = 1;
  private static final int HAS_STEP = 2;
  private static final int FLAG_BITS = 2;

  void writeTo(ByteWriter writer) {
    writer.writeUnsigned(
        clockCount << FLAG_BITS | (isVerified ? IS_VERIFIED : 0) | (stepMillis > 0 ? HAS_STEP : 0));
    if (stepMillis > 0) {
      writer.writeUnsigned(stepMillis).writeUnsigned(stepAgeMillis);
    }
  }

  static ClockStatus readFrom(ByteReader reader) {
    int header = reader.readUnsignedInt();
    boolean hasStep = (header & HAS_STEP) != 0;
    return new ClockStatus(
        header >> FLAG_BITS,
        (header & IS_VERIFIED) != 0,
        hasStep ? reader.readUnsigned() : 0,
        hasStep ? reader.readUnsigned() : 0);
  }
}

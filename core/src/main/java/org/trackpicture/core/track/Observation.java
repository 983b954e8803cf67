package org.trackpicture.core.track;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * A position report in the integer units of the cluster's {@link Precision}. {@code altitude},
 * {@code speed} and {@code course} can be {@link #UNKNOWN}.
 */
public record Observation(
    long time, int latitude, int longitude, int altitude, int speed, int course) {
  public static final int UNKNOWN = Integer.MIN_VALUE;

  public void writeTo(ByteWriter writer) {
    writer.writeSigned(time).writeSigned(latitude).writeSigned(longitude);
    writeOptional(altitude, writer);
    writeOptional(speed, writer);
    writeOptional(course, writer);
  }

  public static Observation readFrom(ByteReader reader) {
    return new Observation(
        reader.readSigned(),
        (int) reader.readSigned(),
        (int) reader.readSigned(),
        readOptional(reader),
        readOptional(reader),
        readOptional(reader));
  }

  private static void writeOptional(int value, ByteWriter writer) {
    writer.writeSigned(value == UNKNOWN ? 0 : value >= 0 ? value + 1L : value);
  }

  private static int readOptional(ByteReader reader) {
    long value = reader.readSigned();
    return value == 0 ? UNKNOWN : (int) (value > 0 ? value - 1 : value);
  }

  /** Writes the change from {@code base}. It wraps around, so {@link #UNKNOWN} needs no code. */
  public void writeChange(Observation base, ByteWriter writer) {
    writer
        .writeSigned(time - base.time)
        .writeSigned(latitude - base.latitude)
        .writeSigned(longitude - base.longitude)
        .writeSigned(altitude - base.altitude)
        .writeSigned(speed - base.speed)
        .writeSigned(course - base.course);
  }

  /** Reads what {@link #writeChange} wrote with this base. */
  public Observation readChange(ByteReader reader) {
    return new Observation(
        time + reader.readSigned(),
        latitude + (int) reader.readSigned(),
        longitude + (int) reader.readSigned(),
        altitude + (int) reader.readSigned(),
        speed + (int) reader.readSigned(),
        course + (int) reader.readSigned());
  }

  /** A device without a fix sends 0, 0 and states no accuracy. */
  public boolean hasFix(Quality quality) {
    return latitude != 0 || longitude != 0 || !Double.isNaN(quality.accuracy().horizontalMetres());
  }

  public Observation withTime(long newTime) {
    return new Observation(newTime, latitude, longitude, altitude, speed, course);
  }
}

package org.trackpicture.core.track;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * One standard deviation of each value of an observation, or NaN if the sensor states none. {@code
 * horizontalMetres} is per axis. Values are rounded to hundredths, and to three significant digits.
 */
public record Accuracy(
    double horizontalMetres,
    double altitudeMetres,
    double speedMetresPerSecond,
    double courseDegrees) {
  public static final Accuracy NONE = new Accuracy(Double.NaN, Double.NaN, Double.NaN, Double.NaN);

  public Accuracy {
    horizontalMetres = fromCode(toCode(horizontalMetres));
    altitudeMetres = fromCode(toCode(altitudeMetres));
    speedMetresPerSecond = fromCode(toCode(speedMetresPerSecond));
    courseDegrees = fromCode(toCode(courseDegrees));
  }

  /** Returns 0 for NaN, and otherwise the rounded {@code value} in hundredths, plus 1. */
  public static long toCode(double value) {
    if (Double.isNaN(value)) {
      return 0;
    }
    long hundredths = Math.round(value * 100);
    long step = 1;
    while (hundredths / step >= 1000) {
      step *= 10;
    }
    return (hundredths + step / 2) / step * step + 1;
  }

  public static double fromCode(long code) {
    return code == 0 ? Double.NaN : (code - 1) / 100.0;
  }

  /** Returns this accuracy with the values of {@code defaults} in place of those not stated. */
  public Accuracy inheritFrom(Accuracy defaults) {
    return new Accuracy(
        Double.isNaN(horizontalMetres) ? defaults.horizontalMetres : horizontalMetres,
        Double.isNaN(altitudeMetres) ? defaults.altitudeMetres : altitudeMetres,
        Double.isNaN(speedMetresPerSecond) ? defaults.speedMetresPerSecond : speedMetresPerSecond,
        Double.isNaN(courseDegrees) ? defaults.courseDegrees : courseDegrees);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeUnsigned(toCode(horizontalMetres)).writeUnsigned(toCode(altitudeMetres));
    writer.writeUnsigned(toCode(speedMetresPerSecond)).writeUnsigned(toCode(courseDegrees));
  }

  public static Accuracy readFrom(ByteReader reader) {
    return new Accuracy(
        fromCode(reader.readUnsigned()),
        fromCode(reader.readUnsigned()),
        fromCode(reader.readUnsigned()),
        fromCode(reader.readUnsigned()));
  }
}

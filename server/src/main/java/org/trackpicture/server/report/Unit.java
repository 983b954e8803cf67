package org.trackpicture.server.report;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.report.ReportField.Quantity;

/** The units that a value, or the name of its column or key, can state. */
public enum Unit {
  METRE(Quantity.LENGTH, 1, "m meter meters metre metres mmsl mamsl mhae"),
  FOOT(Quantity.LENGTH, 0.3048, "ft foot feet ftmsl ftamsl fthae"),
  KILOMETRE(Quantity.LENGTH, 1000, "km"),
  NAUTICAL_MILE(Quantity.LENGTH, 1852, "nm nmi"),
  METRE_PER_SECOND(Quantity.SPEED, 1, "mps ms ms1 msec meterspersecond metrespersecond"),
  KNOT(Quantity.SPEED, 1852.0 / 3600, "kt kts kn knot knots"),
  KILOMETRE_PER_HOUR(Quantity.SPEED, 1 / 3.6, "kmh kph kmph kmhr"),
  MILE_PER_HOUR(Quantity.SPEED, 0.44704, "mph"),
  FOOT_PER_SECOND(Quantity.SPEED, 0.3048, "fps fts"),
  DEGREE(
      Quantity.ANGLE, 1, "deg degree degrees dd decimaldegrees wgs84 degn dege degt degtrue true"),
  RADIAN(Quantity.ANGLE, 180 / Math.PI, "rad radian radians"),
  NATO_MIL(Quantity.ANGLE, 360.0 / 6400, "mil mils"),
  UNIX_MILLISECOND(Quantity.TIME, 1, "ms msec millis milliseconds"),
  UNIX_SECOND(Quantity.TIME, 1e3, "s sec secs seconds"),
  UNIX_MICROSECOND(Quantity.TIME, 1e-3, "us usec micros microseconds"),
  UNIX_NANOSECOND(Quantity.TIME, 1e-6, "ns nanos nanoseconds"),
  /** States the zone of a written time, and nothing about the unit of a number. */
  UTC(Quantity.TIME, Double.NaN, "utc gmt z zulu"),
  SECOND(Quantity.DURATION, 1, "s sec secs seconds"),
  MINUTE(Quantity.DURATION, 60, "min minutes"),
  MULTIPLE(Quantity.RATIO, 1, "x");

  /** Converts to the API's unit of the same quantity. */
  public final double factor;

  final Quantity quantity;
  private final String spellings;

  Unit(Quantity quantity, double factor, String spellings) {
    this.quantity = quantity;
    this.factor = factor;
    this.spellings = spellings;
  }

  static @Nullable Unit findUnit(Quantity quantity, String text) {
    String spelling = ColumnNames.normalizeName(text);
    return Arrays.stream(values())
        .filter(unit -> unit.quantity == quantity && unit.getSpellings().contains(spelling))
        .findFirst()
        .orElse(null);
  }

  /** The spellings are normalized, and the first is the one that messages recommend. */
  List<String> getSpellings() {
    return List.of(spellings.split(" "));
  }
}

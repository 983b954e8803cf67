package org.trackpicture.server.feed;

import static org.trackpicture.server.feed.FeedDecoder.parseNumber;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.report.AircraftQualifiers;
import org.trackpicture.server.report.OptionalValues;
import org.trackpicture.server.report.TransponderIds;
import org.trackpicture.server.report.Unit;
import org.trackpicture.server.report.ValueRange;

/**
 * The values of one SBS line in public units. NaN means not reported.
 *
 * @param accuracyMetres is stated only for a multilaterated position
 */
record SbsValues(
    double latitude,
    double longitude,
    double altitude,
    double speed,
    double course,
    boolean isGeometricAltitude,
    boolean isOnGround,
    double accuracyMetres,
    @Nullable String squawk,
    @Nullable Boolean hasEmergencyFlag) {
  private static final int ALTITUDE_FIELD = 11;
  private static final int SPEED_FIELD = 12;
  private static final int COURSE_FIELD = 13;
  private static final int LATITUDE_FIELD = 14;
  private static final int LONGITUDE_FIELD = 15;
  private static final int SQUAWK_FIELD = 17;
  private static final int ALERT_FIELD = 18;
  private static final int EMERGENCY_FIELD = 19;
  private static final int ON_GROUND_FIELD = 21;
  private static final Pattern NUMBER_ABOVE_ONE = Pattern.compile("[2-9]|[1-9]\\d{1,5}");
  private static final Pattern GROUPED_FEET = Pattern.compile("(-?\\d{1,2})[.\\h](\\d{3})");

  /** Turns {@code 9.000} into {@code 9000}, unless the latitude has a decimal point. */
  static void removeAltitudeGrouping(String[] fields) {
    if (fields.length > LATITUDE_FIELD && !fields[LATITUDE_FIELD].contains(".")) {
      Matcher matcher = GROUPED_FEET.matcher(fields[ALTITUDE_FIELD].strip());
      if (matcher.matches()) {
        fields[ALTITUDE_FIELD] = matcher.group(1) + matcher.group(2);
      }
    }
  }

  static SbsValues parseFields(String[] fields, OptionalValues optional) {
    String altitudeText = fields[ALTITUDE_FIELD];
    boolean hasGroundAltitude = altitudeText.equalsIgnoreCase("ground");
    boolean isOnGround =
        fields[1].equals("2") || hasGroundAltitude || isTrue(getField(fields, ON_GROUND_FIELD));
    // BaseStation writes 0 on the ground, at any elevation.
    boolean hasAltitude = !hasGroundAltitude && !(isOnGround && altitudeText.equals("0"));
    double accuracyMetres = parseAccuracy(fields);
    String emergencyFlag = getField(fields, EMERGENCY_FIELD);
    return new SbsValues(
        parseNumber("latitude", fields[LATITUDE_FIELD]),
        parseNumber("longitude", fields[LONGITUDE_FIELD]),
        optional.readNumber(
            ValueRange.ALT_M,
            () ->
                parseNumber("altitude", hasAltitude ? altitudeText.replace("H", "") : "")
                    * Unit.FOOT.factor),
        optional.readNumber(
            ValueRange.SPEED_MPS,
            () -> parseNumber("ground speed", fields[SPEED_FIELD]) * Unit.KNOT.factor),
        optional.readNumber(
            ValueRange.COURSE_DEG, () -> parseNumber("track", fields[COURSE_FIELD])),
        altitudeText.endsWith("H"),
        isOnGround,
        accuracyMetres,
        optional.readValue(() -> TransponderIds.parseSquawk(getField(fields, SQUAWK_FIELD))),
        (emergencyFlag.isEmpty() || !Double.isNaN(accuracyMetres)) ? null : isTrue(emergencyFlag));
  }

  /** Some decoders write zeros until they have a position. */
  boolean hasPosition() {
    return !(Double.isNaN(latitude) && Double.isNaN(longitude))
        && !(latitude == 0 && longitude == 0);
  }

  /**
   * For multilateration, readsb and mlat-client write the receiver count and the estimated error in
   * metres in place of the alert and emergency flags.
   */
  private static double parseAccuracy(String[] fields) {
    String error = getField(fields, EMERGENCY_FIELD);
    if (NUMBER_ABOVE_ONE.matcher(error).matches()) {
      return Math.max(Integer.parseInt(error), AircraftQualifiers.COARSE_ACCURACY_METRES);
    }
    return fields[0].equals("MLAT")
            || NUMBER_ABOVE_ONE.matcher(getField(fields, ALERT_FIELD)).matches()
        ? AircraftQualifiers.COARSE_ACCURACY_METRES
        : Double.NaN;
  }

  private static boolean isTrue(String flag) {
    return flag.equals("-1") || flag.equals("1");
  }

  private static String getField(String[] fields, int index) {
    return index < fields.length ? fields[index] : "";
  }
}

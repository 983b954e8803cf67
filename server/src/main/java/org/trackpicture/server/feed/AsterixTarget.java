package org.trackpicture.server.feed;

import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.Unit;

/** What one record of any category states about a target, in public units. NaN means not stated. */
final class AsterixTarget {
  static final int NO_TRACK_NUMBER = -1;
  static final double FOOT = Unit.FOOT.factor;
  static final double NAUTICAL_MILE = Unit.NAUTICAL_MILE.factor;
  static final double QUARTER_FLIGHT_LEVEL = 25 * FOOT;
  static final double SPEED_UNIT = NAUTICAL_MILE / (1 << 14);
  static final double ANGLE_UNIT = 360.0 / (1 << 16);
  static final double TIME_UNIT_MILLIS = 1000.0 / 128;

  private static final int FIRST_SURFACE_CATEGORY = 20;
  private static final int LAST_SURFACE_CATEGORY = 24;

  /** The parts of a record that can signal distress. */
  enum SignalField {
    SQUAWK,
    /** A military emergency, or the flag or permanent alert of ADS-B. */
    FLAG,
    /** The emergency state as the aircraft has sent it. */
    ADS_B_STATE,
    /** The emergency state of a system track. */
    TRACK_STATE
  }

  double timeOfDayMillis = Double.NaN;
  int trackNumber = NO_TRACK_NUMBER;

  /** The 24-bit address, or 0. */
  int address;

  boolean isIcaoAddress = true;

  /** Whether another aircraft states the same address, so that only the number tells them apart. */
  boolean hasDuplicateAddress;

  boolean isFirstRecord;
  boolean isLastRecord;

  /** Whether it is a field monitor, a ghost or invalid by its sensor's own checks. */
  boolean isSpurious;

  boolean isAdsb;

  /** Whether it stands for one ADS-B message, and has default values for the other messages'. */
  boolean isPartial;

  boolean isSimulated;
  boolean statesEmitterCategory;
  boolean isSurfaceEmitter;
  double latitude = Double.NaN;
  double longitude = Double.NaN;
  double altitude = Double.NaN;
  boolean isPressureAltitude;
  double speed = Double.NaN;
  double course = Double.NaN;
  Accuracy accuracy = Accuracy.NONE;
  @Nullable String callsign;
  @Nullable String squawk;

  private int statedFieldMask;
  private Map<SignalField, Distress> distressByField = Map.of();

  /** Records that {@code field} signals {@code distress}, or if that is null, denies any. */
  void setSignal(SignalField field, @Nullable Distress distress) {
    statedFieldMask |= 1 << field.ordinal();
    if (distress != null) {
      distressByField =
          distressByField.isEmpty() ? new EnumMap<>(SignalField.class) : distressByField;
      distressByField.put(field, distress);
    }
  }

  void setSquawk(@Nullable String newSquawk) {
    squawk = newSquawk;
    if (Distress.isStatedBySquawk(newSquawk)) {
      setSignal(SignalField.SQUAWK, Distress.fromSquawk(newSquawk));
    }
  }

  boolean statesField(SignalField field) {
    return (statedFieldMask & (1 << field.ordinal())) != 0;
  }

  boolean hasDistress() {
    return !distressByField.isEmpty();
  }

  Map<SignalField, Distress> getDistressByField() {
    return distressByField;
  }

  boolean hasPosition() {
    return !Double.isNaN(latitude) && (latitude != 0 || longitude != 0);
  }

  /** Pressure altitude has precedence, because ADS-B feeds give it for the same aircraft. */
  void setAltitude(double pressureAltitude, double geometricAltitude) {
    isPressureAltitude = !Double.isNaN(pressureAltitude);
    altitude = isPressureAltitude ? pressureAltitude : geometricAltitude;
  }

  void setEmitterCategory(int category) {
    statesEmitterCategory = category != 0;
    isSurfaceEmitter = category >= FIRST_SURFACE_CATEGORY && category <= LAST_SURFACE_CATEGORY;
  }

  /** Returns {@code first} unless it is NaN. */
  static double selectStated(double first, double second) {
    return Double.isNaN(first) ? second : first;
  }

  /** Returns the deviation per axis from those of two axes. Sensors write 0 for an unknown one. */
  static double combineDeviations(double first, double second) {
    return omitZero(Math.sqrt((first * first + second * second) / 2));
  }

  static double omitZero(double deviation) {
    return deviation == 0 ? Double.NaN : deviation;
  }
}

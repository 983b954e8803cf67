package org.trackpicture.server.report;

import java.util.EnumSet;
import java.util.List;

/** The values that a record can hold. The lower-case names are JSON keys and CSV column names. */
enum ReportField {
  TRACK_ID(Quantity.TEXT),
  OBSERVED_AT(Quantity.TIME),
  LAT(Quantity.ANGLE),
  LON(Quantity.ANGLE),
  ALT_M(Quantity.LENGTH),
  SPEED_MPS(Quantity.SPEED),
  COURSE_DEG(Quantity.ANGLE),
  ACCURACY_M(Quantity.LENGTH),
  ALT_ACCURACY_M(Quantity.LENGTH),
  SPEED_ACCURACY_MPS(Quantity.SPEED),
  COURSE_ACCURACY_DEG(Quantity.ANGLE),
  VALID_S(Quantity.DURATION),
  ALT_REFERENCE(Quantity.TEXT),
  COT_DETAIL(Quantity.TEXT),
  REPLAY_SPEED(Quantity.RATIO),
  UNDATED(Quantity.TEXT),
  NEW_TRACK(Quantity.TEXT),
  EXERCISE(Quantity.TEXT),
  MARKING(Quantity.TEXT),
  SQUAWK(Quantity.TEXT),
  ICAO_ADDRESS(Quantity.TEXT),
  TEAM(Quantity.TEXT),
  ROLE(Quantity.TEXT),
  DOMAIN(Quantity.TEXT),
  AFFILIATION(Quantity.TEXT),
  COT_TYPE(Quantity.TEXT),
  LABEL(Quantity.TEXT),

  // Values of other programs' files, from which ReportBuilder derives the fields above.
  PRESSURE_ALT_M(Quantity.LENGTH),
  GEOMETRIC_ALT_M(Quantity.LENGTH),
  DATE(Quantity.TIME),
  POSITION_TIME(Quantity.TIME),
  POSITION_AGE_S(Quantity.DURATION),
  LAT_LON(Quantity.TEXT),
  LAT_HEMISPHERE(Quantity.TEXT),
  LON_HEMISPHERE(Quantity.TEXT),
  STATION_TYPE(Quantity.TEXT),
  ON_GROUND(Quantity.TEXT),
  HAS_FIX(Quantity.TEXT),
  POSITION_SOURCE(Quantity.TEXT),
  MLAT(Quantity.TEXT),
  TISB(Quantity.TEXT),
  NAC_P(Quantity.TEXT),
  EMITTER_CATEGORY(Quantity.TEXT),
  EMERGENCY_STATE(Quantity.TEXT),
  NAV_STATUS(Quantity.TEXT);

  static final List<ReportField> REQUIRED = List.of(TRACK_ID, OBSERVED_AT, LAT, LON);
  static final List<ReportField> API_FIELDS = List.copyOf(EnumSet.range(TRACK_ID, LABEL));

  /** In order of preference. Pressure altitude is what an SBS feed gives for the same aircraft. */
  static final List<ReportField> ALTITUDES = List.of(ALT_M, PRESSURE_ALT_M, GEOMETRIC_ALT_M);

  static final int COUNT = values().length;

  /** The kind of a value, which decides its possible units. */
  enum Quantity {
    TEXT,
    TIME,
    DURATION,
    ANGLE,
    LENGTH,
    SPEED,
    RATIO
  }

  final String publicName = ReportFields.getPublicName(this);
  final Quantity quantity;

  ReportField(Quantity quantity) {
    this.quantity = quantity;
  }

  /** Returns whether a JSON value of this field can be true or false. */
  boolean isFlag() {
    return this == UNDATED
        || this == NEW_TRACK
        || this == EXERCISE
        || this == EMERGENCY_STATE
        || this == ON_GROUND
        || this == HAS_FIX
        || isKeyList();
  }

  /** readsb lists the keys whose values come from multilateration or from TIS-B. */
  boolean isKeyList() {
    return this == MLAT || this == TISB;
  }

  boolean isCoordinate() {
    return this == LAT || this == LON;
  }
}

package org.trackpicture.server.report;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a record of another program states about its position. Unknown words state nothing. */
record RecordQualifiers(RecordValues values, Dialect dialect) {
  private static final Pattern COARSE_SOURCE = Pattern.compile("(?i)mlat|tis-?b.*");
  private static final String OPENSKY_MULTILATERATION = "2";

  /** Service vehicles and obstacles, in the categories of DO-260B and in OpenSky's numbers. */
  private static final Pattern SURFACE_CATEGORY = Pattern.compile("(?i)C[1-5]|1[6-9]|20");

  private static final Pattern BEACON_STATUS =
      Pattern.compile("(?i)14|.*\\[14\\]|(?!.*test).*SART.*");
  private static final Pattern NUMBER = Pattern.compile("\\d{1,2}");

  boolean lacksFix() {
    return Boolean.FALSE.equals(ValueSpellings.findBoolean(values.getText(ReportField.HAS_FIX)));
  }

  /** An aircraft on the surface sends no altitude, so a receiver repeats that of the flight. */
  boolean hasObsoleteAltitude() {
    return dialect.isTransponder() && isTrue(ReportField.ON_GROUND);
  }

  boolean isSurfaceEmitter() {
    return dialect.isTransponder()
        && SURFACE_CATEGORY.matcher(getCode(ReportField.EMITTER_CATEGORY)).matches();
  }

  /** Returns the distress signal of a transponder's record, or null. */
  @Nullable Distress findDistress() {
    if (!dialect.isTransponder()) {
      return null;
    }
    Distress squawked = Distress.fromSquawk(getCode(ReportField.SQUAWK));
    if (squawked != null) {
      return squawked;
    }
    String state = getCode(ReportField.EMERGENCY_STATE);
    if (BEACON_STATUS.matcher(getCode(ReportField.NAV_STATUS)).matches()) {
      return Distress.AIS_BEACON;
    }
    return isTrue(ReportField.EMERGENCY_STATE) || state.equals("-1")
        ? Distress.GENERAL
        : Distress.fromEmergencyName(state);
  }

  /** Returns NaN if the record implies no accuracy. */
  double getAccuracyMetres() {
    if (!values.hasAnyValue(ReportField.POSITION_SOURCE, ReportField.NAC_P)) {
      return Double.NaN;
    }
    String source = getCode(ReportField.POSITION_SOURCE);
    String category = getCode(ReportField.NAC_P);
    double statedMetres =
        NUMBER.matcher(category).matches()
            ? AircraftQualifiers.getAccuracyMetres(Integer.parseInt(category))
            : Double.NaN;
    boolean isCoarse =
        COARSE_SOURCE.matcher(source).matches()
            || (dialect == Dialect.OPENSKY && source.equals(OPENSKY_MULTILATERATION))
            || includesPosition(ReportField.MLAT)
            || includesPosition(ReportField.TISB);
    // The category of a multilaterated aircraft is left from its last ADS-B position.
    return isCoarse && !(statedMetres > AircraftQualifiers.COARSE_ACCURACY_METRES)
        ? AircraftQualifiers.COARSE_ACCURACY_METRES
        : statedMetres;
  }

  private boolean includesPosition(ReportField field) {
    return isTrue(field) || List.of(getCode(field).split("\\W+")).contains("lat");
  }

  private boolean isTrue(ReportField field) {
    return Boolean.TRUE.equals(ValueSpellings.findBoolean(values.getText(field)));
  }

  /** Returns "" for no value. A data frame adds ".0" to a whole number. */
  private String getCode(ReportField field) {
    String text = Objects.requireNonNullElse(values.getText(field), "").strip();
    return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
  }
}

package org.trackpicture.server.report;

import org.jspecify.annotations.Nullable;
import org.trackpicture.server.report.ReportField.Quantity;

/**
 * The meaning of a CSV column or JSON key.
 *
 * @param unit null if the name neither states nor implies one
 * @param rank of several columns for one field, the one with the lowest rank is read
 */
record Column(ReportField field, @Nullable Unit unit, int rank, Convention convention) {
  /** What a name says about its values, besides their unit. */
  enum Convention {
    NONE(Double.NaN),
    MMSI(Double.NaN),
    AIRCRAFT_ADDRESS(Double.NaN),
    /** A whole number that is no recent Unix time in any unit is milliseconds. */
    API_TIME(Double.NaN),
    AIS_SPEED(102.3),
    AIS_COURSE(360),
    AIS_HEADING(511);

    final double unavailableValue;

    Convention(double unavailableValue) {
      this.unavailableValue = unavailableValue;
    }
  }

  boolean lacksUnit() {
    return unit == null && field.quantity != Quantity.TEXT && field.quantity != Quantity.TIME;
  }

  Column withField(ReportField newField) {
    return new Column(newField, unit, rank, convention);
  }

  Column withUnit(@Nullable Unit newUnit) {
    return new Column(field, newUnit, rank, convention);
  }

  Column withRank(int newRank) {
    return new Column(field, unit, newRank, convention);
  }
}

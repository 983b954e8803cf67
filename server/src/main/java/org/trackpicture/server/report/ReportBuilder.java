package org.trackpicture.server.report;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the fields of one record and remembers its first error. */
final class ReportBuilder {
  private static final int FIELD_COUNT = ReportField.values().length;

  private final @Nullable String[] texts = new String[FIELD_COUNT];
  private final double[] numbers = new double[FIELD_COUNT];
  private int presentMask;
  private @Nullable String error;

  ReportBuilder() {
    Arrays.fill(numbers, Double.NaN);
  }

  void setText(ReportField field, String text) {
    markPresent(field);
    texts[field.ordinal()] = text;
  }

  void setNumber(ReportField field, double number) {
    markPresent(field);
    numbers[field.ordinal()] = number;
  }

  void addError(@Nullable String message) {
    if (error == null) {
      error = message;
    }
  }

  /** {@code positionName} and {@code position} locate the record in a message, as in "line 7". */
  ParsedReport buildReport(String positionName, long position) {
    for (ReportField field : ReportField.REQUIRED) {
      if ((presentMask & (1 << field.ordinal())) == 0) {
        addError(field.publicName + " is missing");
      }
    }
    String trackId = texts[ReportField.TRACK_ID.ordinal()];
    if (error == null && trackId != null) {
      try {
        return buildReport(trackId);
      } catch (InvalidReportException exception) {
        addError(exception.getMessage());
      }
    }
    return new ParsedReport.Invalid(trackId, positionName + " " + position + ": " + error);
  }

  private SensorReport buildReport(String trackId) {
    String domain = texts[ReportField.DOMAIN.ordinal()];
    String affiliation = texts[ReportField.AFFILIATION.ordinal()];
    return new SensorReport(
        trackId,
        (long) numbers[ReportField.OBSERVED_AT.ordinal()],
        numbers[ReportField.LAT.ordinal()],
        numbers[ReportField.LON.ordinal()],
        numbers[ReportField.ALT_M.ordinal()],
        numbers[ReportField.SPEED_MPS.ordinal()],
        numbers[ReportField.COURSE_DEG.ordinal()],
        domain == null ? null : ReportFields.parseDomain(domain),
        affiliation == null ? null : ReportFields.parseAffiliation(affiliation),
        texts[ReportField.LABEL.ordinal()]);
  }

  private void markPresent(ReportField field) {
    if ((presentMask & (1 << field.ordinal())) != 0) {
      addError(field.publicName + " occurs twice");
    }
    presentMask |= 1 << field.ordinal();
  }
}

package org.trackpicture.server.report;

import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the optional values of a message. A sensor gets no result and cannot correct a message, so
 * an invalid optional value is omitted and the position survives.
 *
 * @param omissionListener gets the cause of each omission
 */
public record OptionalValues(Consumer<String> omissionListener) {
  /** Refuses the whole report instead, for a sender that gets a result. */
  static final OptionalValues REFUSING =
      new OptionalValues(
          cause -> {
            throw new InvalidReportException(cause);
          });

  boolean refusesReports() {
    return equals(REFUSING);
  }

  /** Returns NaN if {@code parser} fails or its value is outside {@code range}. */
  public double readNumber(ValueRange range, DoubleSupplier parser) {
    try {
      return range.checkValue(parser.getAsDouble());
    } catch (InvalidReportException exception) {
      omissionListener.accept(String.valueOf(exception.getMessage()));
      return Double.NaN;
    }
  }

  /** Returns NaN if {@code value} is outside {@code range}. */
  public double checkNumber(ValueRange range, double value) {
    return readNumber(range, () -> value);
  }

  /** Returns null if {@code parser} fails. */
  public <T> @Nullable T readValue(Supplier<@Nullable T> parser) {
    try {
      return parser.get();
    } catch (InvalidReportException exception) {
      omissionListener.accept(String.valueOf(exception.getMessage()));
      return null;
    }
  }

  /** Returns null if {@code label} is null, blank or invalid. */
  public @Nullable String checkLabel(@Nullable String label) {
    return label == null || ReportFields.isInvisible(label)
        ? null
        : readValue(() -> ReportFields.checkLabel(label));
  }
}

package org.trackpicture.core.track;

import java.util.Comparator;
import java.util.List;
import org.trackpicture.core.wire.Interned;

/**
 * An alert that an operator's post showed. It stands for the earlier repetitions by its source too.
 *
 * @param source without an alias, as clients know it
 */
public record ShownAlert(AlertKind kind, @Interned String source, long statedAtMillis) {
  private static final Comparator<ShownAlert> ORDER =
      Comparator.comparing(ShownAlert::kind)
          .thenComparing(ShownAlert::source)
          .thenComparingLong(ShownAlert::statedAtMillis);

  public static ShownAlert fromAlert(Alert alert) {
    return new ShownAlert(alert.kind(), alert.source(), alert.statedAtMillis());
  }

  static List<ShownAlert> sortAlerts(List<ShownAlert> alerts) {
    return alerts.stream().distinct().sorted(ORDER).toList();
  }
}

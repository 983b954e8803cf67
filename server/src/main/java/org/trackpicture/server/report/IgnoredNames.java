package org.trackpicture.server.report;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The columns or keys of one input whose values were not used, with bounded memory. */
final class IgnoredNames {
  private static final int MAX_NAME_COUNT = 64;
  private static final String OVERFLOW_MARKER = "...";

  private final Set<String> names = new LinkedHashSet<>();

  void addName(String name) {
    if (names.size() <= MAX_NAME_COUNT && !names.contains(name)) {
      String printable = InvalidReportException.abbreviateValue(name);
      names.add(
          names.size() < MAX_NAME_COUNT || names.contains(printable) ? printable : OVERFLOW_MARKER);
    }
  }

  List<String> getNames() {
    return List.copyOf(names);
  }
}

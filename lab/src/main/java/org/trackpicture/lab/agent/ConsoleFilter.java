package org.trackpicture.lab.agent;

import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trackpicture.core.track.Domain;

/**
 * A console's filter, implemented apart from the product's so that it can check it.
 *
 * @param west like the other bounds, inclusive and in 1e-3 degrees
 * @param domain a {@link Domain} ordinal, or -1 for any
 */
public record ConsoleFilter(int west, int south, int east, int north, int domain) {
  public static final ConsoleFilter ALL = new ConsoleFilter(-180_000, -90_000, 180_000, 90_000, -1);
  public static final int UNITS_PER_DEGREE = 1000;
  private static final int STREAM_UNITS_PER_UNIT = 10_000;

  /** Takes a position in 1e-7 degrees. */
  boolean matches(int latitude, int longitude, int trackDomain) {
    return latitude >= south * STREAM_UNITS_PER_UNIT
        && latitude <= north * STREAM_UNITS_PER_UNIT
        && longitude >= west * STREAM_UNITS_PER_UNIT
        && longitude <= east * STREAM_UNITS_PER_UNIT
        && (domain < 0 || domain == trackDomain);
  }

  public String formatQuery() {
    if (equals(ALL)) {
      return "";
    }
    String bounds =
        IntStream.of(west, south, east, north)
            .mapToObj(bound -> Double.toString((double) bound / UNITS_PER_DEGREE))
            .collect(Collectors.joining(","));
    return "bbox="
        + bounds
        + (domain < 0 ? "" : "&domain=" + Domain.values()[domain].name().toLowerCase(Locale.ROOT));
  }
}

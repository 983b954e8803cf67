package org.trackpicture.server.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The media types of the API, and the choice among them. */
final class MediaTypes {
  static final String JSON = "application/json";
  static final String NDJSON = "application/x-ndjson";
  static final String GEOJSON = "application/geo+json";
  static final String PROBLEM = "application/problem+json";
  static final String EVENT_STREAM = "text/event-stream";
  static final String CSV = "text/csv";
  static final String TEXT = "text/plain; charset=utf-8";

  private static final Pattern QUALITY = Pattern.compile(";\\s*q=([01]?\\.\\d+|[01])");

  /**
   * An element of an Accept header. {@code specificity} is 2 for a whole type and 0 for any type.
   */
  private record Range(String prefix, double quality, int specificity, int index) {}

  private static final Range NO_RANGE = new Range("", 0, 2, -1);
  private static final Comparator<Range> PREFERENCE =
      Comparator.comparingDouble(Range::quality)
          .thenComparingInt(Range::specificity)
          .thenComparingInt(range -> -range.index());

  private MediaTypes() {}

  /**
   * Returns the member of {@code offeredTypes} that the Accept header {@code accept} prefers: by
   * quality, then specificity, then order. The first is the default, which also answers a header
   * that asks only for another form of JSON. Returns null if the header accepts none.
   */
  static @Nullable String selectType(String accept, String... offeredTypes) {
    if (accept.isBlank()) {
      return offeredTypes[0];
    }
    List<Range> ranges = parseRanges(accept);
    String bestType = offeredTypes[0];
    Range bestRange = NO_RANGE;
    for (String type : offeredTypes) {
      Range range =
          ranges.stream()
              .filter(
                  candidate ->
                      candidate.specificity() == 2
                          ? type.equals(candidate.prefix())
                          : type.startsWith(candidate.prefix()))
              .max(Comparator.comparingInt(Range::specificity))
              .orElse(NO_RANGE);
      // Libraries such as axios list JSON beside a wildcard when the program has asked for nothing.
      boolean isLibraryDefault =
          type.equals(JSON)
              && bestRange.specificity() == 0
              && bestRange.quality() == range.quality();
      if (PREFERENCE.compare(range, bestRange) > 0 && !isLibraryDefault) {
        bestType = type;
        bestRange = range;
      }
    }
    return bestRange.quality() > 0
            || ranges.stream()
                .anyMatch(range -> range.quality() > 0 && range.prefix().contains("json"))
        ? bestType
        : null;
  }

  /** Without a charset, clients decode CSV as Latin-1. */
  static String getContentType(String mediaType) {
    return mediaType.equals(CSV) ? CSV + "; charset=utf-8" : mediaType;
  }

  private static List<Range> parseRanges(String accept) {
    List<Range> ranges = new ArrayList<>();
    for (String element : accept.toLowerCase(Locale.ROOT).split(",", -1)) {
      String name = element.split(";", 2)[0].strip();
      int wildcardIndex = name.indexOf('*');
      Matcher quality = QUALITY.matcher(element);
      ranges.add(
          new Range(
              wildcardIndex < 0 ? name : name.substring(0, wildcardIndex),
              quality.find() ? Double.parseDouble(quality.group(1)) : 1,
              wildcardIndex < 0 ? 2 : Math.min(1, wildcardIndex),
              ranges.size()));
    }
    return ranges;
  }
}

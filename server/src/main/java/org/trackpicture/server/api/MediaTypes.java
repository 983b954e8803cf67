package org.trackpicture.server.api;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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

  private MediaTypes() {}

  /**
   * Returns the member of {@code offeredTypes} that the Accept header {@code accept} prefers: by
   * quality, then by the specificity of its range, then the first. The first also answers a header
   * that accepts none, as RFC 9110 permits.
   */
  static String selectType(String accept, String... offeredTypes) {
    Map<String, Double> qualitiesByRange = new HashMap<>();
    for (String element : accept.toLowerCase(Locale.ROOT).split(",", -1)) {
      Matcher quality = QUALITY.matcher(element);
      qualitiesByRange.put(
          element.split(";", 2)[0].strip(),
          quality.find() ? Double.parseDouble(quality.group(1)) : 1);
    }
    String bestType = offeredTypes[0];
    double bestQuality = 0;
    int bestRangeIndex = 0;
    for (String type : offeredTypes) {
      List<String> ranges = List.of(type, type.substring(0, type.indexOf('/')) + "/*", "*/*");
      String range = ranges.stream().filter(qualitiesByRange::containsKey).findFirst().orElse(type);
      double quality = qualitiesByRange.getOrDefault(range, 0.0);
      if (quality > bestQuality
          || (quality == bestQuality && ranges.indexOf(range) < bestRangeIndex)) {
        bestType = type;
        bestQuality = quality;
        bestRangeIndex = ranges.indexOf(range);
      }
    }
    return bestType;
  }
}

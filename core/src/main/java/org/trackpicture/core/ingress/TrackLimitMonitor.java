package org.trackpicture.core.ingress;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** Remembers the sources whose new tracks were recently refused at this post or by it. */
public final class TrackLimitMonitor {
  private static final long RETENTION_MILLIS = 60_000;
  private static final int MAX_SOURCE_COUNT = 16;

  /** {@code detail} explains the latest refusal. */
  public record ThrottledSource(String source, String detail, long refusedAtMillis) {}

  private final Map<String, ThrottledSource> sourcesByName = new TreeMap<>();

  void recordResults(List<Request> requests, List<Result> results, long nowMillis) {
    for (int index = 0; index < requests.size(); index++) {
      if (results.get(index) instanceof Result.Refused refused
          && refused.explanation().template().isTrackLimit()
          && requests.get(index) instanceof Request.Report report
          && (sourcesByName.size() < MAX_SOURCE_COUNT
              || sourcesByName.containsKey(report.source()))) {
        sourcesByName.put(
            report.source(), new ThrottledSource(report.source(), refused.detail(), nowMillis));
      }
    }
  }

  public List<ThrottledSource> getThrottledSources(long nowMillis) {
    sourcesByName
        .values()
        .removeIf(source -> nowMillis - source.refusedAtMillis() > RETENTION_MILLIS);
    return List.copyOf(sourcesByName.values());
  }
}

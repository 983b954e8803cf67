package org.trackpicture.client;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Dates an operator's decisions in cluster time, each after every decision on its track that this
 * client has seen or made. Thread-safe.
 */
final class DecisionClock {
  static final String DECIDED_AT_HEADER = "Trackpicture-Decided-At";

  /** Bounds the effect of a step of cluster time, and spares a series of decisions most reads. */
  private static final long MAX_SAMPLE_AGE_MILLIS = 10_000;

  /** Past this count the oldest entry is removed; cluster time has long passed its decision. */
  private static final int MAX_TRACK_COUNT = 65_536;

  private final Map<String, Long> decisionTimesByTrackId = new LinkedHashMap<>();
  private long offsetMillis;
  private long validUntilMillis = Long.MIN_VALUE;

  /**
   * Takes the time of a status document. A stream's status is no sample, because it can have waited
   * behind a slow observer. No peer has checked the time of a recovering post, so it is not reused.
   */
  synchronized void setClusterTime(
      long clusterTimeMillis, long receivedMillis, boolean isRecovering) {
    offsetMillis = clusterTimeMillis - receivedMillis;
    validUntilMillis = isRecovering ? Long.MIN_VALUE : receivedMillis + MAX_SAMPLE_AGE_MILLIS;
  }

  synchronized boolean isSynchronized(long monotonicMillis) {
    return monotonicMillis < validUntilMillis;
  }

  void recordTrack(Track track) {
    recordDecision(track.trackId(), track.amendedAt());
  }

  synchronized void recordDecision(String trackId, @Nullable Long decidedAtMillis) {
    if (decidedAtMillis != null) {
      decisionTimesByTrackId.merge(trackId, decidedAtMillis, Math::max);
      if (decisionTimesByTrackId.size() > MAX_TRACK_COUNT) {
        decisionTimesByTrackId.remove(decisionTimesByTrackId.keySet().iterator().next());
      }
    }
  }

  /** Returns the request headers of a decision that was made at {@code monotonicMillis}. */
  synchronized Map<String, String> createHeaders(String trackId, long monotonicMillis) {
    long decidedAtMillis = monotonicMillis + offsetMillis;
    Map<String, String> headers = new HashMap<>();
    headers.put(DECIDED_AT_HEADER, Long.toString(decidedAtMillis));
    Long previousMillis = decisionTimesByTrackId.get(trackId);
    if (previousMillis != null) {
      headers.put("Trackpicture-Decided-After", previousMillis.toString());
      recordDecision(trackId, previousMillis + 1);
    }
    recordDecision(trackId, decidedAtMillis);
    return headers;
  }
}

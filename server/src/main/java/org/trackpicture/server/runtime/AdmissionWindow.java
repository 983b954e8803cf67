package org.trackpicture.server.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits the requests that await a result while many miss their deadline. Such a request costs as
 * much as a saved one and is then retried, whereas a refusal costs almost nothing. By Little's law,
 * results take {@link #TARGET_LATENCY_MILLIS} if as many requests are pending as were answered in
 * that time. Only the protocol thread uses it. journal/overload.md has the measurements.
 */
final class AdmissionWindow {
  private static final long TARGET_LATENCY_MILLIS = 2_500;

  /** A submission waits for its slowest shard, which must not limit the requests to the others. */
  private static final double MAX_USUAL_UNKNOWN_SHARE = 0.25;

  private static final double MAX_ANSWER_WEIGHT = 4;

  /** A short delay, such as a collection's, must not close the window. */
  private static final double HALF_LIFE_MILLIS = 2_000;

  /** The limit outlasts the unknown results, because it is what ends them. */
  private static final long LIMIT_DURATION_MILLIS = 5_000;

  private static final int MIN_WINDOW_REQUEST_COUNT = 200;

  private record Answer(int requestCount, int unknownCount, int weight, long atMillis) {}

  /** Those of the last {@link #TARGET_LATENCY_MILLIS}. The next three fields are their sums. */
  private final Deque<Answer> answers = new ArrayDeque<>();

  private int answeredCount;
  private int unknownCount;
  private int weight;
  private int pendingRequestCount;
  private double windowSize;
  private long updatedAtMillis;
  private long limitEndMillis;

  void admitRequests(int requestCount) {
    pendingRequestCount += requestCount;
  }

  void recordAnswer(int requestCount, int newUnknownCount, long latencyMillis, long nowMillis) {
    pendingRequestCount -= requestCount;
    double ratio = (double) TARGET_LATENCY_MILLIS / latencyMillis;
    // Fast answers count more, so that the window reopens within seconds. A slow shard's latency
    // says nothing about the capacity, so such an answer counts for the time that it was pending.
    double weightPerResult =
        newUnknownCount > 0 && newUnknownCount <= MAX_USUAL_UNKNOWN_SHARE * requestCount
            ? 1 / ratio
            : ratio;
    int newWeight =
        (int) ((requestCount - newUnknownCount) * Math.min(MAX_ANSWER_WEIGHT, weightPerResult));
    Answer answer = new Answer(requestCount, newUnknownCount, newWeight, nowMillis);
    answers.add(answer);
    addToSums(answer, 1);
  }

  /** Returns how many more requests fit, or {@link Integer#MAX_VALUE} if there is no limit. */
  int computeFreeCount(long nowMillis) {
    while (!answers.isEmpty()
        && nowMillis - answers.getFirst().atMillis() > TARGET_LATENCY_MILLIS) {
      addToSums(answers.removeFirst(), -1);
    }
    if (unknownCount > MAX_USUAL_UNKNOWN_SHARE * answeredCount) {
      limitEndMillis = nowMillis + LIMIT_DURATION_MILLIS;
    }
    windowSize *= Math.pow(0.5, (nowMillis - updatedAtMillis) / HALF_LIFE_MILLIS);
    windowSize = Math.max(windowSize, weight);
    updatedAtMillis = nowMillis;
    if (nowMillis >= limitEndMillis) {
      windowSize = Math.max(windowSize, pendingRequestCount);
      return Integer.MAX_VALUE;
    }
    int freeCount = Math.max(MIN_WINDOW_REQUEST_COUNT, (int) windowSize) - pendingRequestCount;
    // A window that is still full must grow before it opens, or the next burst would be late again.
    if (freeCount <= 0) {
      limitEndMillis = nowMillis + LIMIT_DURATION_MILLIS;
    }
    return Math.max(0, freeCount);
  }

  private void addToSums(Answer answer, int sign) {
    answeredCount += sign * answer.requestCount();
    unknownCount += sign * answer.unknownCount();
    weight += sign * answer.weight();
  }
}

package org.trackpicture.server.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import org.trackpicture.core.ingress.Ingress;

/**
 * Limits the requests that await a result while results are late. A request that misses its
 * deadline costs as much as a saved one and is then retried, whereas a refusal costs almost
 * nothing. By Little's law, results take {@link #TARGET_LATENCY_MILLIS} if as many requests are
 * pending as were answered in that time. Only the protocol thread uses it.
 */
final class AdmissionWindow {
  private static final long TARGET_LATENCY_MILLIS = 2_500;
  private static final long MAX_TIMELY_LATENCY_MILLIS = 3_300;

  /** A later answer is the ingress's timeout, which shows no capacity. */
  private static final long MAX_ANSWER_LATENCY_MILLIS = Ingress.TIMEOUT_MILLIS - 200;

  private static final long MAX_ANSWER_WEIGHT = 4;

  /** A short delay, such as a collection's, must not close the window. */
  private static final double HALF_LIFE_MILLIS = 2_000;

  /** The limit outlasts the late results, because it is what ends them. */
  private static final long LIMIT_DURATION_MILLIS = 5_000;

  private static final int MIN_WINDOW_REQUEST_COUNT = 200;

  /** Requests that were admitted together. */
  static final class Ticket {
    private final int requestCount;
    private final long admittedAtMillis;
    private boolean isAnswered;

    private Ticket(int requestCount, long admittedAtMillis) {
      this.requestCount = requestCount;
      this.admittedAtMillis = admittedAtMillis;
    }
  }

  private record Answer(int weight, long atMillis) {}

  private final Deque<Ticket> tickets = new ArrayDeque<>();
  private final Deque<Answer> timelyAnswers = new ArrayDeque<>();
  private int pendingRequestCount;
  private int timelyWeight;
  private double windowSize;
  private long updatedAtMillis;
  private long limitEndMillis;

  Ticket admitRequests(int requestCount, long nowMillis) {
    Ticket ticket = new Ticket(requestCount, nowMillis);
    tickets.add(ticket);
    pendingRequestCount += requestCount;
    return ticket;
  }

  void recordAnswer(Ticket ticket, long nowMillis) {
    ticket.isAnswered = true;
    pendingRequestCount -= ticket.requestCount;
    long latencyMillis = nowMillis - ticket.admittedAtMillis;
    if (latencyMillis < MAX_ANSWER_LATENCY_MILLIS) {
      // Fast answers count more, so that the window reopens within seconds.
      int weight =
          (int)
              (ticket.requestCount
                  * Math.min(MAX_ANSWER_WEIGHT, (double) TARGET_LATENCY_MILLIS / latencyMillis));
      timelyAnswers.add(new Answer(weight, nowMillis));
      timelyWeight += weight;
    }
  }

  /** Returns how many more requests fit, or {@link Integer#MAX_VALUE} while results are timely. */
  int computeFreeCount(long nowMillis) {
    while (!tickets.isEmpty() && tickets.getFirst().isAnswered) {
      tickets.removeFirst();
    }
    while (!timelyAnswers.isEmpty()
        && nowMillis - timelyAnswers.getFirst().atMillis() > TARGET_LATENCY_MILLIS) {
      timelyWeight -= timelyAnswers.removeFirst().weight();
    }
    if (!tickets.isEmpty()
        && nowMillis - tickets.getFirst().admittedAtMillis > MAX_TIMELY_LATENCY_MILLIS) {
      limitEndMillis = nowMillis + LIMIT_DURATION_MILLIS;
    }
    windowSize =
        Math.max(
            timelyWeight,
            windowSize * Math.pow(0.5, (nowMillis - updatedAtMillis) / HALF_LIFE_MILLIS));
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
}

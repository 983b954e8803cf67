package org.trackpicture.cli.feed;

import java.io.PrintStream;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.trackpicture.client.SubmitResult;

/** Counts the outcomes of a {@code feed} run, with the first detail of each refusal reason. */
final class FeedSummary {
  private static final String REFUSED = "refused ";
  private static final String UNKNOWN = "unknown";

  private final Map<String, Long> countsByOutcome = new TreeMap<>();
  private final Map<String, String> detailsByOutcome = new HashMap<>();
  private long resultCount;
  private boolean isReplay;

  synchronized void setReplay(boolean newIsReplay) {
    isReplay = newIsReplay;
  }

  synchronized void countResult(SubmitResult result) {
    if (result.status() == SubmitResult.Status.REFUSED) {
      countRefusal(String.valueOf(result.reason()), result.trackId() + ": " + result.detail());
    } else if (result.status() == SubmitResult.Status.UNKNOWN) {
      countFailure(UNKNOWN, result.trackId() + ": " + result.detail());
    } else {
      resultCount++;
      countEvent(result.status().name().toLowerCase(Locale.ROOT));
    }
  }

  synchronized void countRefusal(String reason, String detail) {
    countFailure(REFUSED + reason, detail);
  }

  private void countFailure(String outcome, String detail) {
    resultCount++;
    countEvent(outcome, detail);
  }

  synchronized void countEvent(String event, String detail) {
    countEvent(event);
    detailsByOutcome.putIfAbsent(event, detail.replaceAll("\\p{Cntrl}", "?"));
  }

  synchronized void countEvent(String event) {
    countsByOutcome.merge(event, 1L, Long::sum);
  }

  synchronized long getResultCount() {
    return resultCount;
  }

  synchronized boolean hasFailures() {
    return countsByOutcome.keySet().stream()
        .anyMatch(outcome -> outcome.startsWith(REFUSED) || outcome.equals(UNKNOWN));
  }

  synchronized void printSummary(PrintStream output) {
    countsByOutcome.forEach(
        (outcome, count) ->
            output.printf(
                Locale.ROOT,
                "%10d %s%s%n",
                count,
                outcome,
                detailsByOutcome.containsKey(outcome)
                    ? "; first: " + detailsByOutcome.get(outcome)
                    : ""));
    if (!isReplay && countsByOutcome.containsKey(REFUSED + "too_old")) {
      output.println("To replay a recording as if it were live, add --replay.");
    }
  }
}

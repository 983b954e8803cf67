package org.trackpicture.core.ingress;

import java.util.List;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.track.Result;

/**
 * The results of a {@link Forward}. Between posts, each {@code savedAtMillis} is relative to its
 * base time.
 *
 * @param answersRetry whether the requests were marked as possibly sequenced
 * @param refuserNumber the sender's incarnation number if any result is a refusal, otherwise 0
 */
record ForwardAnswer(long batchId, boolean answersRetry, long refuserNumber, List<Result> results) {
  static ForwardAnswer create(
      long batchId, ShardRequests requests, long incarnationNumber, List<Result> results) {
    boolean hasRefusal = results.stream().anyMatch(Result.Refused.class::isInstance);
    return new ForwardAnswer(
        batchId, requests.mayBeSequenced(), hasRefusal ? incarnationNumber : 0, results);
  }

  /** Returns {@code results} with {@code offsetMillis} added to each time of saving. */
  static List<Result> shiftTimes(List<Result> results, long offsetMillis) {
    return results.stream()
        .map(
            result ->
                result instanceof Result.Saved saved
                    ? saved.withTime(saved.savedAtMillis() + offsetMillis)
                    : result)
        .toList();
  }
}

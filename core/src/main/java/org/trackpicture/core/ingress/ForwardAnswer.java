package org.trackpicture.core.ingress;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/**
 * The results of a {@link Forward}. Between posts, each {@code savedAtMillis} is relative to its
 * base time.
 *
 * @param answersRetry whether the requests were marked as possibly sequenced
 * @param refuserNumber the sender's incarnation number if any result is a refusal, otherwise 0
 * @param historyMillis for how long the sender has known the shard's updates
 */
record ForwardAnswer(
    long batchId,
    boolean answersRetry,
    long refuserNumber,
    List<Result> results,
    long historyMillis) {
  /** Covers every request that can still get a result. */
  static final long FULL_HISTORY_MILLIS = TimeBase.RESULT_BOUND_MILLIS;

  ForwardAnswer(long batchId, boolean answersRetry, long refuserNumber, List<Result> results) {
    this(batchId, answersRetry, refuserNumber, results, FULL_HISTORY_MILLIS);
  }

  static ForwardAnswer create(
      long batchId,
      ShardRequests requests,
      long incarnationNumber,
      List<Result> results,
      long historyMillis) {
    boolean hasRefusal = results.stream().anyMatch(Result.Refused.class::isInstance);
    boolean needsHistory =
        requests.mayBeSequenced() && results.stream().anyMatch(Result.Superseded.class::isInstance);
    return new ForwardAnswer(
        batchId,
        requests.mayBeSequenced(),
        hasRefusal ? incarnationNumber : 0,
        results,
        needsHistory ? historyMillis : FULL_HISTORY_MILLIS);
  }

  /**
   * Returns the answer to {@code requests} whose first copy is at most {@code ageMillis} old. If
   * the history is shorter, that copy can be what has superseded them.
   */
  ForwardAnswer resolveDoubts(List<Request> requests, long ageMillis) {
    if (historyMillis >= Math.min(ageMillis, FULL_HISTORY_MILLIS)) {
      return this;
    }
    List<Result> resolved = new ArrayList<>(results);
    for (int index = 0; index < Math.min(requests.size(), results.size()); index++) {
      if (results.get(index) instanceof Result.Superseded superseded
          && superseded.firstDecidedAtMillis() == 0
          && !(requests.get(index) instanceof Request.Restoration)) {
        resolved.set(index, new Result.Unknown());
      }
    }
    return new ForwardAnswer(batchId, answersRetry, refuserNumber, resolved);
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

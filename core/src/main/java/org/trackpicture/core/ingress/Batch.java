package org.trackpicture.core.ingress;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** The requests of one submission for one shard: the unit of forwarding and of retry. */
final class Batch {
  /**
   * How a submission is forwarded.
   *
   * @param clientId the unit of fairness on a congested link
   * @param tag see {@link ShardRequests}
   * @param isRetry whether the radio for which this post forwards has sent an earlier copy
   */
  record Terms(String clientId, long timeoutMillis, boolean allowsProxy, int tag, boolean isRetry) {
    /**
     * Two batches of one shard can hold identical reports, and only one of those is saved. The
     * parts of a forwarded batch keep its tag, because another copy can reach the owner whole.
     */
    Terms withNextTag() {
      return new Terms(clientId, timeoutMillis, allowsProxy, allowsProxy ? tag + 1 : tag, isRetry);
    }
  }

  final long id;
  final int shard;
  final long createdMillis;
  final long deadlineMillis;
  final long baseMillis;
  final Terms terms;
  final List<Request> requests = new ArrayList<>();

  /** The route of the newest copy, or null while the batch waits to be sent. */
  Router.@Nullable Route route;

  /** See {@link FairOrder}. It is set before the batch is first queued. */
  long rank;

  long nextSendMillis;

  /** When the batch first waited for capacity on a link, or {@link Long#MAX_VALUE}. */
  long blockedAtMillis = Long.MAX_VALUE;

  /** The target of each copy that was sent and is not known to have been rejected. */
  final List<Incarnation> openCopyTargets = new ArrayList<>();

  /** The requests that a {@link DirectCopy} may have had sequenced. */
  final BitSet directIndexes = new BitSet();

  /** Whether a copy was sent while an earlier one was open. */
  boolean wasRetried;

  boolean isFinished;

  /** The generation of the shard, as far as this post knew it when the batch was created. */
  private final int generation;

  /** The answer if the batch is given up without an open copy. */
  Result.@Nullable Refused refusal;

  private final Submission submission;
  private final IntArrayList submissionIndexes = new IntArrayList();

  Batch(long id, int shard, int generation, Submission submission, Clock clock, Terms terms) {
    this.id = id;
    this.shard = shard;
    this.generation = generation;
    this.submission = submission;
    this.terms = terms;
    createdMillis = clock.getMonotonicMillis();
    deadlineMillis = createdMillis + terms.timeoutMillis();
    baseMillis = clock.getWallMillis();
  }

  /** Returns whether it holds only operators' decisions, or tracks with alerts. */
  boolean isUrgent() {
    return rank == FairOrder.DECISION_RANK;
  }

  boolean hasOpenCopy() {
    return !openCopyTargets.isEmpty();
  }

  /** Returns the next copy, and counts it as open. */
  ShardRequests openCopy(Incarnation target) {
    wasRetried |= hasOpenCopy();
    openCopyTargets.add(target);
    return new ShardRequests(shard, requests, terms.tag(), terms.isRetry() || wasRetried);
  }

  void recordDirectCopy() {
    wasRetried = true;
    directIndexes.set(0, requests.size());
  }

  void addRequest(Request request, int submissionIndex) {
    requests.add(request);
    submissionIndexes.addInt(submissionIndex);
  }

  /**
   * Returns the monotonic time, plus that of a suspension which only the wall clock has counted.
   */
  long getTimeWithSuspensionMillis(Clock clock) {
    return Math.max(clock.getMonotonicMillis(), createdMillis + clock.getWallMillis() - baseMillis);
  }

  /** Returns the age of the first copy. A relay does not know that of its radio's earlier ones. */
  long getMaxAgeMillis(Clock clock) {
    return terms.isRetry() ? Long.MAX_VALUE : getTimeWithSuspensionMillis(clock) - createdMillis;
  }

  /** Gives the results to the submission. {@code expectedGeneration} includes a running vote. */
  void completeRequests(List<Result> results, int expectedGeneration, long nowMillis) {
    for (int index = 0; index < requests.size(); index++) {
      Result result = results.get(index);
      submission.setResult(
          submissionIndexes.getInt(index),
          isInDoubt(index, result, expectedGeneration, nowMillis) ? new Result.Unknown() : result);
    }
  }

  /**
   * A refusal is in doubt while another copy can still be, or may have been, sequenced. The pairs
   * of two generations do not know what the other did with its copy. After the deadline, which a
   * paused post can overrun, the owner may have forgotten the first copy.
   */
  private boolean isInDoubt(int index, Result result, int expectedGeneration, long nowMillis) {
    if (result instanceof Result.Superseded
        && wasRetried
        && !staysSuperseded(requests.get(index))) {
      return true;
    }
    return result instanceof Result.Superseded superseded
        ? wasRetried
            && (nowMillis > deadlineMillis
                || Math.max(expectedGeneration, Generations.getGeneration(superseded.version()))
                    > generation)
        : (hasOpenCopy() || directIndexes.get(index)) && result instanceof Result.Refused;
  }

  /** Times only rise. Any other reason can end, as when a report revives a dropped track. */
  private static boolean staysSuperseded(Request request) {
    return request instanceof Request.Amendment
        || (request instanceof Request.Report report && !report.quality().isUndated());
  }
}

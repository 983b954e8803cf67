package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.task.TaskErrors;

/**
 * Submits one feed's requests. Sensor protocols have no acknowledgement, so it keeps the newest
 * request per track, and report per source, that was refused for a transient reason, and retries
 * it. Runs on one executor.
 */
final class FeedSubmitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedSubmitter.class);
  private static final int MAX_RETRY_COUNT = 100_000;

  /** Several sources can report each track. */
  private static final int MAX_REPORT_RETRY_COUNT = 200_000;

  private static final String SECOND_MARK = "second";
  private static final int MAX_BATCH_COUNT = 2_000;
  private static final long FLUSH_DELAY_MILLIS = 25;
  private static final long LOG_INTERVAL_MILLIS = 60_000;
  private static final Set<RefusalReason> FINAL_REASONS =
      EnumSet.of(
          RefusalReason.FUTURE_TIMESTAMP,
          RefusalReason.TOO_OLD,
          RefusalReason.INVALID,
          RefusalReason.IMPLAUSIBLE);

  /** A request replaces only an earlier one of its own kind. The kinds of report are adjacent. */
  private enum Kind {
    REPORT,
    /** See {@link #selectReportKey}. It can be older or newer than its source's REPORT. */
    SECOND_REPORT,
    ALERT,
    NAMING,
    STALE_MARK,
    DROP
  }

  /**
   * A report has its {@code source}, because it can identify another source's track. A track's
   * second stale mark has {@link #SECOND_MARK}.
   */
  private record RetryKey(String trackId, Kind kind, String source) {
    static final Comparator<RetryKey> ORDER =
        Comparator.comparing(RetryKey::trackId)
            .thenComparing(RetryKey::kind)
            .thenComparing(RetryKey::source);

    RetryKey(String trackId, Kind kind) {
      this(trackId, kind, "");
    }

    boolean isPosition() {
      return kind == Kind.REPORT || kind == Kind.SECOND_REPORT;
    }

    /** Returns the other of the two keys for a source's positions. */
    RetryKey getSiblingKey() {
      return new RetryKey(trackId, kind == Kind.REPORT ? Kind.SECOND_REPORT : Kind.REPORT, source);
    }

    static RetryKey fromRequest(Request request) {
      if (request instanceof Request.Withdrawal withdrawal) {
        return new RetryKey(request.trackId(), withdrawal.drops() ? Kind.DROP : Kind.STALE_MARK);
      }
      if (request instanceof Request.Report report) {
        return report.isAlert()
            ? new RetryKey(request.trackId(), Kind.ALERT)
            : new RetryKey(request.trackId(), Kind.REPORT, report.source());
      }
      return new RetryKey(request.trackId(), Kind.NAMING);
    }
  }

  /** Retries are submitted in the order of {@code sequenceNumber}. */
  private record Submission(
      long sequenceNumber,
      RetryKey key,
      String clientId,
      Request request,
      Consumer<Result> lastResultListener) {}

  private final PostHandle post;
  private final Predicate<Request> isDroppedContact;
  private final Precision precision;
  private final Accuracy defaultAccuracy;
  private final FeedCounters counters;

  private final ScheduledExecutorService executor;

  /** Each track's newest request that has no final result. */
  private final NavigableMap<RetryKey, Submission> newestRequests = new TreeMap<>(RetryKey.ORDER);

  /** Each kind has its own capacity, so that no other can displace an alert. */
  private final int[] requestCountsByKind = new int[Kind.values().length];

  /** The transient result of each request that waits for its retry. */
  private final Map<RetryKey, Result> dueRetries = new LinkedHashMap<>();

  private List<Submission> batch = new ArrayList<>();
  private long nextLogMillis;
  private long nextSequenceNumber;

  /** Completes when the next batch may be submitted. */
  private CompletableFuture<?> submissionBarrier = CompletableFuture.completedFuture(true);

  FeedSubmitter(
      PostHandle post,
      Predicate<Request> isDroppedContact,
      Precision precision,
      Accuracy defaultAccuracy,
      FeedCounters counters,
      ScheduledExecutorService executor) {
    this.post = post;
    this.isDroppedContact = isDroppedContact;
    this.precision = precision;
    this.defaultAccuracy = defaultAccuracy;
    this.counters = counters;
    this.executor = executor;
  }

  FeedCounters getCounters() {
    return counters;
  }

  /** Rounds {@code report}, and gives it the feed's accuracy where it states none. */
  Request.Report createRequest(SensorReport report, String source) {
    Request.Report request = report.toRequest(precision, source);
    if (defaultAccuracy.equals(Accuracy.NONE)) {
      return request;
    }
    Quality stated = request.quality();
    return new Request.Report(
        request.trackId(),
        request.observation(),
        source,
        request.description(),
        stated.withAccuracy(stated.accuracy().inheritFrom(defaultAccuracy)),
        request.offsetMillis());
  }

  /** {@code lastResultListener} gets the result after which the request is not retried. */
  void submitRequest(String clientId, Request request, Consumer<Result> lastResultListener) {
    RetryKey key = selectKey(request);
    Submission newest = newestRequests.get(key);
    Submission submission =
        new Submission(nextSequenceNumber++, key, clientId, request, lastResultListener);
    if (newest == null
        ? hasCapacity(key)
        : getRetryRank(request) >= getRetryRank(newest.request())) {
      newestRequests.put(key, submission);
      requestCountsByKind[key.kind().ordinal()] += newest == null ? 1 : 0;
      Result replacedResult = dueRetries.remove(key);
      if (newest != null && replacedResult != null) {
        newest.lastResultListener().accept(replacedResult);
      }
    }
    addToBatch(submission);
  }

  /** A track keeps its last two stale marks, because the first can only end its alert. */
  private RetryKey selectKey(Request request) {
    RetryKey key = RetryKey.fromRequest(request);
    if (key.isPosition()) {
      return selectReportKey(key, request);
    }
    Submission first = key.kind() == Kind.STALE_MARK ? newestRequests.get(key) : null;
    if (first == null) {
      return key;
    }
    long rank = getRetryRank(request);
    long firstRank = getRetryRank(first.request());
    if (rank == firstRank || Math.min(rank, firstRank) < 0) {
      return key;
    }
    RetryKey secondKey = new RetryKey(key.trackId(), key.kind(), SECOND_MARK);
    Submission second = newestRequests.get(secondKey);
    long secondRank = second == null ? -1 : getRetryRank(second.request());
    return secondRank == rank || secondRank < firstRank ? secondKey : key;
  }

  /**
   * A track's first source sets its identity. So a source's first report is kept in addition to its
   * newest if another source's report lies between them.
   */
  private RetryKey selectReportKey(RetryKey key, Request request) {
    Submission first = newestRequests.get(key);
    Submission second = newestRequests.get(key.getSiblingKey());
    if (first != null && second != null) {
      return first.sequenceNumber() > second.sequenceNumber() ? first.key() : second.key();
    }
    Submission pending = first != null ? first : second;
    if (pending == null) {
      return key;
    }
    long pendingRank = getRetryRank(pending.request());
    RetryKey siblingKey = pending.key().getSiblingKey();
    return pendingRank >= 0
            && getRetryRank(request) >= pendingRank
            && hasCapacity(siblingKey)
            && hasLaterPosition(pending)
        ? siblingKey
        : pending.key();
  }

  private boolean hasLaterPosition(Submission submission) {
    String trackId = submission.key().trackId();
    return newestRequests
        .subMap(new RetryKey(trackId, Kind.REPORT), new RetryKey(trackId, Kind.ALERT))
        .values()
        .stream()
        .anyMatch(other -> other.sequenceNumber() > submission.sequenceNumber());
  }

  /** Ends the retries of the source's first report, because the owner has {@code accepted}. */
  private void discardFirstReport(Submission accepted) {
    RetryKey key = accepted.key().getSiblingKey();
    Submission first = newestRequests.get(key);
    if (first != null && first.sequenceNumber() < accepted.sequenceNumber()) {
      removeRequest(key, first);
      Result lastResult = dueRetries.remove(key);
      if (lastResult != null) {
        first.lastResultListener().accept(lastResult);
      }
    }
  }

  private boolean hasCapacity(RetryKey key) {
    return requestCountsByKind[key.kind().ordinal()]
        < (key.kind() == Kind.REPORT ? MAX_REPORT_RETRY_COUNT : MAX_RETRY_COUNT);
  }

  private void removeRequest(RetryKey key, Submission submission) {
    if (newestRequests.remove(key, submission)) {
      requestCountsByKind[key.kind().ordinal()]--;
    }
  }

  /**
   * Holds back the unsent requests and all later ones, in order, until {@code future} completes.
   */
  void delaySubmissions(CompletableFuture<?> future) {
    submissionBarrier = CompletableFuture.allOf(submissionBarrier, future);
  }

  void reportInvalid(String detail) {
    reportRefusal(new Result.Refused(RefusalReason.INVALID, detail));
  }

  void retryRequests() {
    dueRetries.forEach(this::discardIfDropped);
    dueRetries.keySet().stream()
        .map(newestRequests::get)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(Submission::sequenceNumber))
        .forEach(
            submission -> {
              counters.countEvent("retried");
              addToBatch(submission);
            });
    dueRetries.clear();
  }

  /** The owner never gets the drop of a local contact, so it would save the contact's report. */
  private void discardIfDropped(RetryKey key, Result lastResult) {
    Submission submission = newestRequests.get(key);
    if (submission != null && isDroppedContact.test(submission.request())) {
      removeRequest(key, submission);
      submission.lastResultListener().accept(lastResult);
    }
  }

  private void flushBatch() {
    if (!batch.isEmpty()) {
      List<Submission> submissions = batch;
      batch = new ArrayList<>();
      if (submissionBarrier.isDone()) {
        submitBatch(submissions);
      } else {
        submissionBarrier =
            submissionBarrier.thenRunAsync(
                () -> TaskErrors.runTask(() -> submitBatch(submissions)), executor);
      }
    }
  }

  /** Under overload, the post shares its capacity equally between the clients. */
  private void submitBatch(List<Submission> submissions) {
    submissions.stream()
        .collect(
            Collectors.groupingBy(Submission::clientId, LinkedHashMap::new, Collectors.toList()))
        .forEach(this::submitClientBatch);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void submitClientBatch(String clientId, List<Submission> submissions) {
    List<Boolean> canOvertake =
        submissions.stream().map(submission -> followsPendingReport(submission.request())).toList();
    post.submitRequests(clientId, submissions.stream().map(Submission::request).toList())
        .thenAcceptAsync(
            results ->
                IntStream.range(0, submissions.size())
                    .forEach(
                        index ->
                            TaskErrors.runTask(
                                () ->
                                    onResult(
                                        submissions.get(index),
                                        results.get(index),
                                        canOvertake.get(index)))),
            executor);
  }

  private void addToBatch(Submission submission) {
    batch.add(submission);
    if (batch.size() >= MAX_BATCH_COUNT) {
      flushBatch();
    } else if (batch.size() == 1) {
      var unused = executor.schedule(this::flushBatch, FLUSH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void onResult(Submission submission, Result result, boolean canOvertake) {
    Request request = submission.request();
    if (result instanceof Result.Refused refused
        && request instanceof Request.Naming
        && refused.reason() == RefusalReason.INVALID) {
      // The decoder keeps the name for the track's first position.
      counters.countEvent("without_position");
    } else if (result instanceof Result.Refused refused) {
      reportRefusal(refused);
    } else {
      counters.countResult(result);
    }
    RetryKey key = submission.key();
    if (!needsRetry(request, result, canOvertake)) {
      removeRequest(key, submission);
      if (key.isPosition() && !(result instanceof Result.Refused)) {
        discardFirstReport(submission);
      }
    } else if (submission.equals(newestRequests.get(key))) {
      dueRetries.put(key, result);
      return;
    } else if (!newestRequests.containsKey(key) && !hasCapacity(key)) {
      counters.countEvent("retry_overflow");
    }
    submission.lastResultListener().accept(result);
  }

  /** A withdrawal that overtook the retry of an earlier report must follow it again. */
  private boolean needsRetry(Request request, Result result, boolean canOvertake) {
    return followsPendingReport(request)
        || (canOvertake && !(result instanceof Result.Saved))
        || result instanceof Result.Unknown
        || (result instanceof Result.Refused refused && !FINAL_REASONS.contains(refused.reason()));
  }

  private boolean followsPendingReport(Request request) {
    return request instanceof Request.Withdrawal
        && newestRequests
            .subMap(
                new RetryKey(request.trackId(), Kind.REPORT),
                true,
                new RetryKey(request.trackId(), Kind.ALERT),
                true)
            .values()
            .stream()
            .anyMatch(pending -> getTimeMillis(pending.request()) <= getTimeMillis(request));
  }

  /** The owner will refuse a request from the future, so it ranks below every other. */
  private long getRetryRank(Request request) {
    long timeMillis = getTimeMillis(request);
    return timeMillis > post.getClusterTimeMillis() + ClusterSettings.MAX_FUTURE_MILLIS
        ? -1
        : timeMillis;
  }

  private void reportRefusal(Result.Refused refusal) {
    counters.countRefusal(refusal.reason());
    if (System.currentTimeMillis() >= nextLogMillis) {
      nextLogMillis = System.currentTimeMillis() + LOG_INTERVAL_MILLIS;
      LOGGER.warn(
          "feed {}: a message was refused: {}",
          counters.getName(),
          refusal.detail().replaceAll("\\p{Cntrl}", "?"));
    }
  }

  /** Returns 0 for a request without a time. */
  private long getTimeMillis(Request request) {
    if (request instanceof Request.Report report) {
      return precision.toMillis(report.observation().time());
    }
    return request instanceof Request.Withdrawal withdrawal ? withdrawal.timeMillis() : 0;
  }
}

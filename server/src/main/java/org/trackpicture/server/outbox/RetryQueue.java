package org.trackpicture.server.outbox;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.LocalContacts;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.post.Refusals;
import org.trackpicture.server.storage.SnapshotFile;
import org.trackpicture.server.task.TaskErrors;

/**
 * Submits the requests that a post has accepted until each has a final result, also across a
 * restart. An owner gets them unchanged and in each track's order, which includes the entries of
 * the {@link Outbox}, so an outage changes only when they are saved. Thread-safe.
 */
public final class RetryQueue implements AutoCloseable {
  public static final long RETRY_INTERVAL_MILLIS = 1_000;

  private static final String FILE_NAME = "retries";
  private static final String URGENT_FILE_NAME = "retries-urgent";
  private static final long FILE_INTERVAL_MILLIS = 1_000;
  private static final int HEAP_DIVISOR = 24;
  private static final int MAX_BATCH_COUNT = 2_000;

  /** A client of their own gives urgent tracks a share that no feed's backlog takes. */
  private static final String URGENT_CLIENT_ID = "urgent retries";

  /** Tells whether the table has given up a request, which its files then lack. */
  private static final class StorageListener implements PendingRequest.Listener {
    private volatile boolean hasOverflow;

    @Override
    public void onOverflow() {
      hasOverflow = true;
    }
  }

  private final ClusterSettings settings;
  private final PostHandle post;
  private final LocalContacts contacts;
  private final Predicate<String> isRevoked;
  private final RetryTable table;
  private final WaitingEntries waitingEntries;
  private final OpenAttempts openAttempts = new OpenAttempts();
  private final AtomicLong sequenceNumber = new AtomicLong();
  private final AtomicBoolean isWriteRequested = new AtomicBoolean();
  private final SnapshotFile urgentFile;
  private final SnapshotFile otherFile;

  /** Reads the requests that an earlier process has left in {@code directory}. */
  public RetryQueue(
      Path directory,
      ClusterSettings settings,
      PostHandle post,
      LocalContacts contacts,
      Predicate<String> isRevoked) {
    this(
        directory,
        settings,
        post,
        contacts,
        isRevoked,
        Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
  }

  public RetryQueue(
      Path directory,
      ClusterSettings settings,
      PostHandle post,
      LocalContacts contacts,
      Predicate<String> isRevoked,
      long capacityBytes) {
    this.settings = settings;
    this.post = post;
    this.contacts = contacts;
    this.isRevoked = isRevoked;
    table = new RetryTable(settings.precision(), capacityBytes);
    waitingEntries = new WaitingEntries(post::getMonotonicMillis);
    Path urgentPath = directory.resolve(URGENT_FILE_NAME);
    Path otherPath = directory.resolve(FILE_NAME);
    restoreRequests(urgentPath, SnapshotFile.getCopyPath(urgentPath), otherPath);
    urgentFile = openFile(urgentPath, 0, true).addPreallocatedCopy();
    otherFile = openFile(otherPath, FILE_INTERVAL_MILLIS, false);
  }

  /**
   * Returns {@code request} for {@link #submitRequests}. An alert or a removal is stored now, since
   * its first result can take 5 s.
   */
  public PendingRequest acceptRequest(
      String clientId, Request request, PendingRequest.Listener listener) {
    PendingRequest pending =
        new PendingRequest(
            sequenceNumber.incrementAndGet(),
            clientId,
            contacts.addSavedAlerts(contacts.addShownAlerts(request)),
            listener);
    pending.isInFlight = true;
    if (pending.isEvent()) {
      pending.acceptedAt = ProvisionalTime.readTime(post);
      table.addRequest(pending);
    }
    return pending;
  }

  /**
   * Makes the first attempt, after the earlier requests of these tracks. An alert waits for none.
   */
  public void submitRequests(String clientId, List<PendingRequest> requests, Executor executor) {
    ProvisionalTime acceptedAt = ProvisionalTime.readTime(post);
    if (acceptedAt != null) {
      requests.stream()
          .filter(pending -> !pending.isEvent())
          .forEach(pending -> pending.acceptedAt = acceptedAt);
    } else {
      for (PendingRequest pending : requests) {
        if (pending.acceptedAt != null) {
          // The post has learned cluster time since it received this event.
          table.changeRequest(() -> pending.correctTimes(post, settings.precision()));
        }
      }
    }
    if (table.isEmpty() && waitingEntries.isEmpty()) {
      startAttempt(clientId, requests, executor);
      return;
    }
    PostStatus status = post.getStatus();
    List<PendingRequest> ordered = new ArrayList<>();
    for (PendingRequest pending : requests) {
      String trackId = pending.request.trackId();
      long maxSequenceNumber = waitingEntries.getMaxSequenceNumber(trackId);
      boolean mayReachOwner = mayReachOwner(status, trackId);
      // An attempt during an outage arrives too, if that ends before the attempt's timeout.
      if ((pending.sequenceNumber > maxSequenceNumber && !pending.isAlert())
          || (!mayReachOwner && isNameBehindReport(pending))) {
        if (!mayReachOwner) {
          contacts.addAcceptedRequests(List.of(pending.request));
        }
        table.onResult(pending, new Result.Unknown(), true);
        continue;
      }
      if (mayReachOwner) {
        // A full link must not get each report twice.
        ordered.addAll(
            takeRetries(trackId, maxSequenceNumber, earlier -> !RetryTable.isOverloaded(earlier)));
      }
      ordered.add(pending);
    }
    if (!ordered.isEmpty()) {
      startAttempt(clientId, ordered, executor);
    }
  }

  /**
   * Submits cancellations whose sender learns no result. Completes with whether a restart would
   * lose none.
   */
  public CompletableFuture<Boolean> submitCancellations(
      String clientId, List<Request> cancellations) {
    if (contacts.hasUnsavedFacts()) {
      contacts.addAcceptedRequests(cancellations);
    }
    StorageListener listener = new StorageListener();
    submitRequests(
        clientId,
        cancellations.stream().map(request -> acceptRequest(clientId, request, listener)).toList(),
        Runnable::run);
    return urgentFile.storeChanges().thenApply(isStored -> isStored && !listener.hasOverflow);
  }

  /**
   * Stores a removal that the post has applied to a local contact. Completes with whether a restart
   * would keep it.
   */
  CompletableFuture<Boolean> addRemoval(String clientId, Request removal) {
    StorageListener listener = new StorageListener();
    PendingRequest pending = acceptRequest(clientId, removal, listener);
    table.onResult(pending, new Result.Unknown(), true);
    // Its track's other requests decide which file has a stale mark.
    return urgentFile
        .storeChanges()
        .thenCombine(
            pending.isUrgent() ? CompletableFuture.completedFuture(true) : otherFile.storeChanges(),
            (isUrgentStored, isOtherStored) ->
                isUrgentStored && isOtherStored && !listener.hasOverflow);
  }

  /** Submits what an owner can now get, the urgent tracks first. */
  public synchronized void retryRequests(Executor executor) {
    retryTracks(table.getTrackIds(true), true, executor);
    retryTracks(table.getTrackIds(false), false, executor);
  }

  /**
   * Returns the sequence number of a new outbox entry, for which its track's later requests wait.
   */
  long acceptEntry(String trackId) {
    long entryNumber = sequenceNumber.incrementAndGet();
    waitingEntries.addEntry(trackId, entryNumber);
    return entryNumber;
  }

  /** Sets the outbox's pending entries, none of which is in an attempt. */
  void replaceEntries(List<OutboxEntry> entries) {
    entries.forEach(entry -> sequenceNumber.accumulateAndGet(entry.sequenceNumber(), Math::max));
    waitingEntries.replaceEntries(
        entries.stream()
            .collect(
                Collectors.toMap(OutboxEntry::trackId, OutboxEntry::sequenceNumber, Math::min)));
  }

  /**
   * Submits the outbox's {@code entries} in one batch with the pending requests of their tracks.
   * Completes with the results of {@code entries}, which the outbox retries itself.
   */
  synchronized CompletableFuture<List<Result>> submitEntries(
      String clientId, List<PendingRequest> entries) {
    List<String> trackIds =
        entries.stream().map(entry -> entry.request.trackId()).distinct().toList();
    List<PendingRequest> batch = new ArrayList<>(entries);
    trackIds.forEach(
        trackId -> batch.addAll(takeRetries(trackId, Long.MAX_VALUE, pending -> true)));
    batch.sort(PendingRequest.SUBMISSION_ORDER);
    CompletableFuture<List<Result>> attempt = submitBatch(clientId, batch);
    trackIds.forEach(waitingEntries::removeTrack);
    return attempt.thenApply(
        results -> {
          Map<PendingRequest, Result> resultsByRequest = new LinkedHashMap<>();
          batch.forEach(
              pending -> resultsByRequest.put(pending, results.get(resultsByRequest.size())));
          List<Result> entryResults = new ArrayList<>();
          for (PendingRequest entry : entries) {
            Result result = Objects.requireNonNull(resultsByRequest.remove(entry));
            entryResults.add(result);
            if (Refusals.needsRetry(result)) {
              waitingEntries.addEntry(entry.request.trackId(), entry.sequenceNumber);
            }
          }
          resultsByRequest.forEach(
              (pending, result) -> TaskErrors.runTask(() -> onResult(pending, result)));
          return entryResults;
        });
  }

  @Override
  public void close() {
    openAttempts.forEachRequest(table::addRequest);
    urgentFile.close();
    otherFile.close();
  }

  private void retryTracks(Collection<String> trackIds, boolean isUrgent, Executor executor) {
    PostStatus status = post.getStatus();
    Map<String, List<PendingRequest>> batchesByClientId = new LinkedHashMap<>();
    for (String trackId : trackIds) {
      if (!mayReachOwner(status, trackId)) {
        table.reviewRequests(trackId, this::findObsolete);
        continue;
      }
      List<PendingRequest> requests =
          takeRetries(trackId, waitingEntries.getMaxSequenceNumber(trackId), pending -> true);
      if (!requests.isEmpty()) {
        String clientId = isUrgent ? URGENT_CLIENT_ID : requests.get(0).clientId;
        List<PendingRequest> batch =
            batchesByClientId.computeIfAbsent(clientId, id -> new ArrayList<>());
        batch.addAll(requests);
        if (batch.size() >= MAX_BATCH_COUNT) {
          batchesByClientId.remove(clientId);
          startAttempt(clientId, batch, executor);
        }
      }
    }
    batchesByClientId.forEach((clientId, batch) -> startAttempt(clientId, batch, executor));
  }

  private boolean mayReachOwner(PostStatus status, String trackId) {
    return Refusals.mayReachOwner(status, settings.shardMap().getShard(trackId));
  }

  private List<PendingRequest> takeRetries(
      String trackId, long maxSequenceNumber, Predicate<PendingRequest> filter) {
    table.reviewRequests(trackId, this::findObsolete);
    List<PendingRequest> requests = table.takeRequests(trackId, maxSequenceNumber, filter);
    requests.forEach(pending -> pending.listener.onRetry());
    LocalContact contact = requests.isEmpty() ? null : contacts.findContact(trackId);
    return contact == null
        ? requests
        : new RequestCompaction(settings.precision()).advanceShownReport(requests, contact.state());
  }

  /**
   * Returns the revoked requests and those of a dropped contact. An alert that outlasts the drop
   * still needs the positions. Also corrects the times of {@code requests}.
   */
  private List<PendingRequest> findObsolete(List<PendingRequest> requests) {
    correctTimes(requests);
    List<PendingRequest> obsolete = new ArrayList<>();
    boolean keepsAlert = false;
    for (PendingRequest pending : requests) {
      if (isRevokedRequest(pending, requests) || contacts.isDropped(pending.request)) {
        obsolete.add(pending);
      } else {
        keepsAlert |= pending.isAlert();
      }
    }
    if (keepsAlert) {
      obsolete.removeIf(pending -> !isRevoked.test(pending.clientId));
    }
    return obsolete;
  }

  /** A device can call for help before its capture, so an alert that it has not ended remains. */
  private boolean isRevokedRequest(PendingRequest pending, List<PendingRequest> requests) {
    return isRevoked.test(pending.clientId)
        && (!pending.isAlert()
            || requests.stream()
                .anyMatch(
                    later ->
                        later.sequenceNumber > pending.sequenceNumber
                            && later.clientId.equals(pending.clientId)
                            && canEndAlert(later, (Request.Report) pending.request)));
  }

  private static boolean canEndAlert(PendingRequest removal, Request.Report alert) {
    AlertKind kind = AlertKind.fromCotType(Objects.requireNonNull(alert.description().cotType()));
    return removal.request instanceof Request.Withdrawal withdrawal
        ? withdrawal.alertKind() == null || withdrawal.alertKind() == kind
        : removal.request instanceof Request.Drop;
  }

  /** An event with a wrong time of receipt would outlast its saved cancellation in the contact. */
  private void correctTimes(List<PendingRequest> requests) {
    boolean correctsEvent = false;
    for (PendingRequest pending : requests) {
      correctsEvent |= pending.correctTimes(post, settings.precision()) && pending.isEvent();
    }
    if (correctsEvent) {
      contacts.replaceFeedEvents(
          requests.get(0).request.trackId(),
          requests.stream()
              .filter(PendingRequest::isEvent)
              .map(pending -> pending.request)
              .toList());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startAttempt(String clientId, List<PendingRequest> requests, Executor executor) {
    openAttempts.addBatch(requests);
    submitBatch(clientId, requests)
        .thenAcceptAsync(
            results -> {
              openAttempts.removeBatch(requests);
              for (int index = 0; index < requests.size(); index++) {
                PendingRequest pending = requests.get(index);
                Result result = results.get(index);
                TaskErrors.runTask(() -> onResult(pending, result));
              }
            },
            executor);
  }

  private CompletableFuture<List<Result>> submitBatch(
      String clientId, List<PendingRequest> requests) {
    return Attempts.submitRequests(
        post, clientId, requests.stream().map(pending -> pending.request).toList());
  }

  private void onResult(PendingRequest pending, Result result) {
    pending.listener.onResult(result);
    boolean needsRetry = needsRetry(pending, result);
    if (!needsRetry && table.isEmpty()) {
      pending.lastResult = result;
      pending.finishRequest();
      return;
    }
    table.onResult(pending, result, needsRetry);
    if (needsRetry && pending.isUrgent() && !isWriteRequested.getAndSet(true)) {
      var unused = urgentFile.writeNow().thenRun(() -> isWriteRequested.set(false));
    }
  }

  private boolean needsRetry(PendingRequest pending, Result result) {
    if (!(result instanceof Result.Refused refused)) {
      return Refusals.needsRetry(result);
    }
    if (Refusals.isTransient(refused.reason())) {
      // An owner would refuse a time in the future now, but accept it after the outage.
      return pending.acceptedAt != null
          || pending.isEvent()
          || !(pending.request instanceof Request.Report report)
          || !settings.isObservedAfter(report.observation(), post.getClusterTimeMillis());
    }
    if (Attempts.needsCorrection(refused, pending.acceptedAt)) {
      return true;
    }
    return refused.reason() == RefusalReason.INVALID && isNameBehindReport(pending);
  }

  /** A name is invalid until its track exists, which a pending report can bring about. */
  private boolean isNameBehindReport(PendingRequest pending) {
    return pending.request instanceof Request.Naming && table.containsReportBefore(pending);
  }

  /** An attempt that an outage has met gets its results only after 4.5 s. */
  private long pollOtherChangeCount() {
    PostStatus status = post.getStatus();
    if (status.state() != PostStatus.State.CONNECTED
        || !status.shards().stream().allMatch(PostStatus.Shard::ownerAlive)) {
      openAttempts.forEachRequest(
          pending -> {
            String trackId = pending.request.trackId();
            if (!status.shards().get(settings.shardMap().getShard(trackId)).ownerAlive()
                || contacts.findContact(trackId) != null) {
              table.addRequest(pending);
            }
          });
    }
    return table.getChangeCount(false);
  }

  private SnapshotFile openFile(Path path, long minIntervalMillis, boolean isUrgent) {
    return new SnapshotFile(
        path,
        minIntervalMillis,
        () -> isUrgent ? table.getChangeCount(true) : pollOtherChangeCount(),
        consumer ->
            table.copyRequests(
                isUrgent, pending -> consumer.accept(ByteWriter.encode(pending::writeTo))));
  }

  /** A request can be in several files, or be saved already. Its repetition changes nothing. */
  private void restoreRequests(Path... paths) {
    List<PendingRequest> stored =
        Stream.of(paths)
            .flatMap(path -> SnapshotFile.readRecords(path, PendingRequest::readFrom).stream())
            .sorted(PendingRequest.SUBMISSION_ORDER)
            .toList();
    for (PendingRequest pending : stored) {
      sequenceNumber.set(pending.sequenceNumber);
      table.addRequest(pending);
    }
    contacts.addAcceptedRequests(
        stored.stream()
            .filter(pending -> !pending.isFinished)
            .map(pending -> pending.request)
            .toList());
  }
}

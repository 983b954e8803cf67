package org.trackpicture.server.outbox;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.ingress.Ingress;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.fanout.LocalContacts;
import org.trackpicture.server.outbox.OutboxEntry.Outcome;
import org.trackpicture.server.outbox.OutboxEntry.Status;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.post.Refusals;
import org.trackpicture.server.task.PeriodicTask;
import org.trackpicture.server.task.TaskErrors;

/**
 * Manual entries that the post submits once it can, each as it was accepted. Callers see one
 * summary per track. Public methods are thread-safe. Every change runs on the outbox's thread, and
 * a caller's change is on disk before it is visible.
 *
 * <p>An entry is stored as unknown for the duration of each attempt. A cancellation therefore
 * succeeds only if no attempt can have been saved, also after a crash.
 */
public final class Outbox implements AutoCloseable {
  public static final String FILE_NAME = "outbox";

  /** The maximum number of tracks. */
  public static final int CAPACITY = 1_000;

  public static final int MAX_ENTRY_COUNT = 10_000;
  private static final String CLIENT_ID = "outbox";
  private static final long ATTEMPT_INTERVAL_MILLIS = 500;
  private static final int TASK_QUEUE_CAPACITY = 4_096;

  private final OutboxFile file;
  private final CancelledEntries cancelledEntries;
  private final ClusterSettings settings;
  private final PostHandle post;
  private final LocalContacts contacts;
  private final RetryQueue retries;
  private final AccessControl accessControl;
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(TASK_QUEUE_CAPACITY),
          new DefaultThreadFactory("outbox", true));
  private final PeriodicTask timer;

  /** Each track's last entry that is no longer listed. */
  private final Map<String, OutboxEntry> finishedEntriesById =
      Collections.synchronizedMap(new LruMap<>(CAPACITY));

  private final Map<String, OutboxEntry> summariesById = new ConcurrentHashMap<>();

  // Only the outbox's thread uses these.
  private final Map<Long, OutboxEntry> finishedEntriesByOperationId = new LruMap<>(MAX_ENTRY_COUNT);
  private final Map<String, TrackEntries> entriesById = new HashMap<>();
  private Set<String> sentIds = Set.of();
  private boolean isFileOutdated;
  private CompletableFuture<?> attempt = CompletableFuture.completedFuture(true);

  /**
   * Reads {@code path} and starts the attempts. {@code cancelledCopyPath} is outside its directory.
   */
  public Outbox(
      Path path,
      Path cancelledCopyPath,
      ClusterSettings settings,
      PostHandle post,
      LocalContacts contacts,
      RetryQueue retries,
      AccessControl accessControl)
      throws IOException {
    this.settings = settings;
    this.post = post;
    this.contacts = contacts;
    this.retries = retries;
    this.accessControl = accessControl;
    file = new OutboxFile(path);
    cancelledEntries =
        new CancelledEntries(
            path.resolveSibling(path.getFileName() + ".cancelled"), cancelledCopyPath);
    cancelledEntries
        .readEntries()
        .forEach(entry -> finishedEntriesByOperationId.put(entry.operationId(), entry));
    // A restored data directory can still have an entry that was cancelled since.
    for (TrackEntries track : file.readEntries()) {
      publishEntries(
          track.mapEntries(
              entry -> finishedEntriesByOperationId.getOrDefault(entry.operationId(), entry)));
    }
    entriesById.values().forEach(track -> showEntries(track.getPendingEntries()));
    publishWaitingEntries();
    timer = new PeriodicTask("outbox-timer", ATTEMPT_INTERVAL_MILLIS, this::submitEntries);
  }

  /** Starts an attempt unless one is running, as a timer does twice a second. */
  public void submitEntries() {
    CompletableFuture.runAsync(this::startAttempt, executor).join();
  }

  /** Returns each track's summary, in the order of their decisions. */
  public List<OutboxEntry> getEntries() {
    return summariesById.values().stream()
        .sorted(
            Comparator.comparingLong(OutboxEntry::decidedAtMillis)
                .thenComparing(OutboxEntry::trackId))
        .toList();
  }

  /** Returns the track's summary, or else its last finished entry. */
  public Optional<OutboxEntry> findEntry(String trackId) {
    return Optional.ofNullable(summariesById.get(trackId))
        .or(() -> Optional.ofNullable(finishedEntriesById.get(trackId)));
  }

  /**
   * Stores {@code entry} after the unsaved ones of its track, unless it is a repetition. Completes
   * with the track's summary, with none if the outbox is full, or with an {@link
   * UncheckedIOException}.
   */
  public CompletableFuture<Optional<OutboxEntry>> addEntry(OutboxEntry entry) {
    String trackId = entry.trackId();
    return CompletableFuture.supplyAsync(
        () -> {
          TrackEntries held = entriesById.get(trackId);
          OutboxEntry finished = finishedEntriesByOperationId.get(entry.operationId());
          if (finished != null) {
            return Optional.of(finished);
          }
          if (held == null || !held.containsOperation(entry.operationId())) {
            if ((held == null && entriesById.size() >= CAPACITY)
                || entriesById.values().stream().mapToInt(track -> track.entries().size()).sum()
                    >= MAX_ENTRY_COUNT) {
              return Optional.empty();
            }
            OutboxEntry added = entry.withSequenceNumber(retries.acceptEntry(trackId));
            storeEntries(held == null ? new TrackEntries(List.of(added)) : held.addEntry(added));
            showEntries(List.of(entry));
          }
          return findEntry(trackId);
        },
        executor);
  }

  /**
   * Cancels the entries that the track's summary shows, unless one can have been saved. Completes
   * with their new state.
   */
  public CompletableFuture<Optional<OutboxEntry>> cancelEntry(String trackId) {
    return runAfterAttempt(
        trackId,
        () -> {
          TrackEntries held = entriesById.get(trackId);
          if (held == null || held.createSummary().status() == Status.UNKNOWN) {
            return findEntry(trackId);
          }
          storeEntries(held.mapSummarizedEntries(Outbox::markAsCancelled));
          replaceContact(trackId, List.of());
          return Optional.ofNullable(finishedEntriesById.get(trackId));
        });
  }

  /** Applies a drop of the track's contact now, and not only before the next attempt. */
  CompletableFuture<?> checkEntries(String trackId) {
    return !summariesById.containsKey(trackId)
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.runAsync(
            () -> {
              TrackEntries track = entriesById.get(trackId);
              if (track != null && !sentIds.contains(trackId)) {
                updateEntries(track, track.mapEntries(this::checkEntry));
                writeChanges();
              }
            },
            executor);
  }

  @Override
  public void close() {
    timer.close();
    executor.shutdown();
    try {
      // The next server of this process must not share the file with a write of this one.
      executor.awaitTermination(2, TimeUnit.SECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> CompletableFuture<T> runAfterAttempt(String trackId, Supplier<T> task) {
    return CompletableFuture.completedFuture(true)
        .thenComposeAsync(
            started ->
                sentIds.contains(trackId)
                    // The attempt completes on the outbox's thread, before the next one starts.
                    ? attempt.handle((unused, failure) -> task.get())
                    : CompletableFuture.completedFuture(task.get()),
            executor);
  }

  private static OutboxEntry markAsCancelled(OutboxEntry entry) {
    return entry.withOutcome(new Outcome(Status.CANCELLED));
  }

  private List<Request> createRequests(List<OutboxEntry> entries) {
    return entries.stream()
        .<Request>map(entry -> entry.createRequest(settings.precision()))
        .toList();
  }

  private void showEntries(List<OutboxEntry> entries) {
    contacts.addAcceptedRequests(createRequests(entries));
  }

  private void replaceContact(String trackId, List<OutboxEntry> entries) {
    contacts.replaceEntries(trackId, createRequests(entries));
  }

  private void startAttempt() {
    if (!attempt.isDone()) {
      return;
    }
    for (TrackEntries track : List.copyOf(entriesById.values())) {
      updateEntries(track, track.mapEntries(this::checkEntry));
    }
    publishWaitingEntries();
    PostStatus status = post.getStatus();
    List<OutboxEntry> entries =
        getEntries().stream()
            .map(OutboxEntry::trackId)
            .filter(id -> Refusals.mayReachOwner(status, settings.shardMap().getShard(id)))
            .flatMap(id -> Objects.requireNonNull(entriesById.get(id)).getPendingEntries().stream())
            .toList();
    sentIds = entries.stream().map(OutboxEntry::trackId).collect(Collectors.toSet());
    isFileOutdated |= !entries.isEmpty();
    writeChanges();
    if (!entries.isEmpty()) {
      List<PendingRequest> requests =
          entries.stream()
              .map(
                  entry ->
                      new PendingRequest(
                          entry.sequenceNumber(),
                          CLIENT_ID,
                          createAttempt(entry),
                          PendingRequest.Listener.NONE))
              .toList();
      attempt =
          retries
              .submitEntries(CLIENT_ID, requests)
              .thenAcceptAsync(
                  results -> TaskErrors.runTask(() -> applyResults(entries, results)), executor);
    }
  }

  private void publishWaitingEntries() {
    retries.replaceEntries(
        entriesById.values().stream()
            .flatMap(track -> track.getPendingEntries().stream())
            .toList());
  }

  /**
   * An owner takes no decision that is older than a track's expiry. An alert or a stated validity
   * can last longer, and the owner judges that in the entry's report.
   */
  private Request createAttempt(OutboxEntry entry) {
    Request.ManualEntry request = entry.createRequest(settings.precision());
    long ageMillis = post.getClusterTimeMillis() - entry.decidedAtMillis();
    return ageMillis + Ingress.TIMEOUT_MILLIS < settings.expiryMillis()
        ? request
        : new Receipt(Receipt.Channel.API, entry.decidedAtMillis()).stampRequest(request.report());
  }

  /** Applies what has become known since {@code entry} was accepted. */
  private OutboxEntry checkEntry(OutboxEntry entry) {
    if (!entry.status().needsAttempt()) {
      return entry;
    }
    if (accessControl.isRevoked(entry.operator()) && entry.findAlertKind() == null) {
      String detail = "credential " + entry.operator().id() + " is revoked";
      return applyResult(entry, new Result.Refused(RefusalReason.INVALID, detail));
    }
    return contacts.hasUnsavedDrop(entry.trackId())
            && contacts.isDropped(entry.createRequest(settings.precision()))
        ? markAsCancelled(entry)
        : entry.correctTimes(post);
  }

  /** Since the attempt began, its tracks have only gained entries. */
  private void applyResults(List<OutboxEntry> entries, List<Result> results) {
    IdentityHashMap<OutboxEntry, OutboxEntry> changedByEntry = new IdentityHashMap<>();
    for (int index = 0; index < entries.size(); index++) {
      changedByEntry.put(entries.get(index), applyResult(entries.get(index), results.get(index)));
    }
    for (String trackId : sentIds) {
      TrackEntries track = Objects.requireNonNull(entriesById.get(trackId));
      updateEntries(track, track.mapEntries(entry -> changedByEntry.getOrDefault(entry, entry)));
    }
    sentIds = Set.of();
    isFileOutdated = true;
    writeChanges();
  }

  private OutboxEntry applyResult(OutboxEntry entry, Result result) {
    OutboxEntry changed = entry.withOutcome(computeOutcome(entry, result));
    if (!changed.status().needsAttempt()) {
      accessControl
          .getAuditLog()
          .appendResult(
              entry.operator(),
              entry.remoteAddress(),
              "outbox-submit",
              entry.trackId() + " " + entry.values(),
              result);
    }
    return changed;
  }

  private static Outcome computeOutcome(OutboxEntry entry, Result result) {
    if (result instanceof Result.Saved saved) {
      return new Outcome(Status.SAVED, null, null, saved.version());
    }
    if (result instanceof Result.Superseded superseded) {
      return new Outcome(Status.SUPERSEDED, null, null, superseded.version());
    }
    if (!(result instanceof Result.Refused refused)) {
      return new Outcome(Status.UNKNOWN);
    }
    if (Refusals.isTransient(refused.reason())
        || Attempts.needsCorrection(refused, entry.acceptedAt())) {
      return entry.outcome();
    }
    String suffix =
        entry.status() == Status.UNKNOWN ? "; an earlier attempt can have been saved" : "";
    return new Outcome(Status.REFUSED, refused.reason(), refused.detail() + suffix, 0);
  }

  /** Makes a change that holds even if the disk is full. {@link #writeChanges} must follow. */
  private void updateEntries(TrackEntries held, TrackEntries changed) {
    if (changed.equals(held)) {
      return;
    }
    publishEntries(changed);
    isFileOutdated = true;
    List<OutboxEntry> shownEntries = changed.getShownEntries();
    if (!createRequests(shownEntries).equals(createRequests(held.getShownEntries()))) {
      replaceContact(changed.getTrackId(), shownEntries);
    }
  }

  /** A post that cannot write still submits, and writes again at each further attempt. */
  private void writeChanges() {
    try {
      if (isFileOutdated) {
        writeFile(entriesById);
      }
    } catch (UncheckedIOException exception) {
      if (!sentIds.isEmpty()) {
        file.markAsOutdated();
      }
    }
  }

  private void storeEntries(TrackEntries track) {
    Map<String, TrackEntries> newEntriesById = new HashMap<>(entriesById);
    newEntriesById.put(track.getTrackId(), track);
    writeFile(newEntriesById);
    publishEntries(track);
  }

  private void publishEntries(TrackEntries track) {
    for (OutboxEntry entry : track.entries()) {
      if (!entry.status().isListed()) {
        finishedEntriesByOperationId.put(entry.operationId(), entry);
        finishedEntriesById.put(entry.trackId(), entry);
      }
    }
    TrackEntries listed = track.findListedEntries();
    entriesById.compute(track.getTrackId(), (id, held) -> listed);
    summariesById.compute(
        track.getTrackId(), (id, held) -> listed == null ? null : listed.createSummary());
  }

  private void writeFile(Map<String, TrackEntries> newEntriesById) {
    try {
      writeCancelledEntries(newEntriesById.values());
      file.writeEntries(
          newEntriesById.values().stream()
              .map(track -> track.mapEntries(this::markIfSent).findListedEntries())
              .filter(Objects::nonNull)
              .toList());
      isFileOutdated = false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void writeCancelledEntries(Collection<TrackEntries> tracks) throws IOException {
    cancelledEntries.writeEntries(
        Stream.concat(
                finishedEntriesByOperationId.values().stream(),
                tracks.stream().flatMap(track -> track.entries().stream()))
            .filter(entry -> entry.status() == Status.CANCELLED)
            .toList());
  }

  private OutboxEntry markIfSent(OutboxEntry entry) {
    return sentIds.contains(entry.trackId()) && entry.status().needsAttempt()
        ? entry.withOutcome(new Outcome(Status.UNKNOWN))
        : entry;
  }
}

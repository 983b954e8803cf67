package org.trackpicture.server.outbox;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.post.PostStatus;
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
 * Manual entries that the post submits once it can, one per track. Public methods are thread-safe.
 * Every change runs on the outbox's thread, and is on disk before it is visible.
 *
 * <p>An entry is stored as unknown for the duration of each attempt. A cancellation therefore
 * succeeds only if no attempt can have been saved, also after a crash.
 */
public final class Outbox implements AutoCloseable {
  public static final String FILE_NAME = "outbox";
  public static final int CAPACITY = 1_000;
  private static final String CLIENT_ID = "outbox";
  private static final long ATTEMPT_INTERVAL_MILLIS = 500;
  private static final int TASK_QUEUE_CAPACITY = 4_096;

  private final OutboxFile file;
  private final ClusterSettings settings;
  private final PostHandle post;
  private final LocalContacts contacts;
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

  /** The entries that are no longer listed, so that a repeated request gets their result. */
  private final Map<String, OutboxEntry> finishedEntriesById =
      Collections.synchronizedMap(new LruMap<>(CAPACITY));

  private volatile Map<String, OutboxEntry> entriesById;

  // Only the outbox's thread uses these.
  private Set<OutboxEntry> sentEntries = Set.of();
  private CompletableFuture<?> attempt = CompletableFuture.completedFuture(true);

  /** Reads {@code path} and starts the attempts. */
  public Outbox(
      Path path,
      ClusterSettings settings,
      PostHandle post,
      LocalContacts contacts,
      AccessControl accessControl)
      throws IOException {
    this.settings = settings;
    this.post = post;
    this.contacts = contacts;
    this.accessControl = accessControl;
    file = new OutboxFile(path);
    entriesById =
        file.readEntries().stream()
            .collect(Collectors.toUnmodifiableMap(OutboxEntry::trackId, Function.identity()));
    getEntries().stream().filter(entry -> entry.status().needsAttempt()).forEach(this::showEntry);
    timer =
        new PeriodicTask(
            "outbox-timer",
            ATTEMPT_INTERVAL_MILLIS,
            () -> CompletableFuture.runAsync(this::startAttempt, executor).join());
  }

  /** Returns the listed entries in the order of their decisions. */
  public List<OutboxEntry> getEntries() {
    return sortEntries(entriesById);
  }

  /** Returns the listed entry, or else the last finished one. */
  public Optional<OutboxEntry> findEntry(String trackId) {
    return Optional.ofNullable(entriesById.get(trackId))
        .or(() -> Optional.ofNullable(finishedEntriesById.get(trackId)));
  }

  /**
   * Stores {@code entry}, or joins it with its track's unsaved one. Completes with the track's
   * entry, with none if the outbox is full, or with an {@link UncheckedIOException}.
   */
  public CompletableFuture<Optional<OutboxEntry>> addEntry(OutboxEntry entry) {
    return runAfterAttempt(
        entry.trackId(),
        () -> {
          if (entriesById.size() >= CAPACITY && !entriesById.containsKey(entry.trackId())) {
            return Optional.empty();
          }
          OutboxEntry joined =
              findEntry(entry.trackId()).map(held -> held.joinEntry(entry)).orElse(entry);
          if (joined.status().needsAttempt()) {
            storeEntry(joined);
            showEntry(joined);
          }
          return Optional.of(joined);
        });
  }

  /** Cancels the entry unless it can have been saved. Completes with its new state. */
  public CompletableFuture<Optional<OutboxEntry>> cancelEntry(String trackId) {
    return runAfterAttempt(
        trackId,
        () ->
            findEntry(trackId)
                .map(
                    entry ->
                        entry.status() == Status.WAITING || entry.status() == Status.REFUSED
                            ? removeEntry(entry)
                            : entry));
  }

  /** Ends the attempts of an entry that precedes a drop, which its owner may never get. */
  public CompletableFuture<?> applyDrop(Request.Drop drop) {
    if (!entriesById.containsKey(drop.trackId())) {
      return CompletableFuture.completedFuture(true);
    }
    return CompletableFuture.runAsync(
        () -> {
          OutboxEntry entry = entriesById.get(drop.trackId());
          if (entry != null && entry.decidedAtMillis() <= drop.origin().decidedAtMillis()) {
            removeEntry(entry);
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
                sentEntries.stream().anyMatch(entry -> entry.trackId().equals(trackId))
                    // The attempt completes on the outbox's thread, before the next one starts.
                    ? attempt.handle((unused, failure) -> task.get())
                    : CompletableFuture.completedFuture(task.get()),
            executor);
  }

  private OutboxEntry removeEntry(OutboxEntry entry) {
    OutboxEntry cancelled = entry.withOutcome(new Outcome(Status.CANCELLED));
    storeEntry(cancelled);
    contacts.discardEntry(entry.createRequest(settings.precision()));
    return cancelled;
  }

  private void showEntry(OutboxEntry entry) {
    contacts.addResults(
        List.of(entry.createRequest(settings.precision())), List.of(new Result.Unknown()));
  }

  private void startAttempt() {
    if (entriesById.isEmpty() || !attempt.isDone()) {
      return;
    }
    PostStatus status = post.getStatus();
    List<OutboxEntry> dueEntries =
        getEntries().stream()
            .filter(entry -> entry.status().needsAttempt() && mayReachOwner(entry, status))
            .toList();
    Map<Boolean, List<OutboxEntry>> entriesByRevocation =
        dueEntries.stream()
            .collect(Collectors.partitioningBy(entry -> accessControl.isRevoked(entry.operator())));
    for (OutboxEntry entry : entriesByRevocation.getOrDefault(true, List.of())) {
      String detail = "credential " + entry.operator().id() + " is revoked";
      applyResults(List.of(entry), List.of(new Result.Refused(RefusalReason.INVALID, detail)));
    }
    List<OutboxEntry> entries = entriesByRevocation.getOrDefault(false, List.of());
    if (!entries.isEmpty()) {
      submitEntries(entries);
    }
  }

  private void submitEntries(List<OutboxEntry> entries) {
    List<Request> requests =
        entries.stream().<Request>map(entry -> entry.createRequest(settings.precision())).toList();
    writeFile(entriesById, Set.copyOf(entries));
    sentEntries = Set.copyOf(entries);
    attempt =
        post.submitRequests(CLIENT_ID, requests)
            .thenAcceptAsync(
                results -> TaskErrors.runTask(() -> applyResults(entries, results)), executor);
  }

  /** Spares a cut-off post the writes of attempts that it would refuse itself. */
  private boolean mayReachOwner(OutboxEntry entry, PostStatus status) {
    return switch (status.state()) {
      case CONNECTED -> true;
      case CUT_OFF ->
          status.shards().get(settings.shardMap().getShard(entry.trackId())).ownerAlive();
      case RECOVERING -> false;
    };
  }

  private void applyResults(List<OutboxEntry> entries, List<Result> results) {
    sentEntries = Set.of();
    Map<String, OutboxEntry> newEntriesById = new HashMap<>(entriesById);
    for (int index = 0; index < entries.size(); index++) {
      OutboxEntry entry = entries.get(index);
      Result result = results.get(index);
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
      if (newEntriesById.replace(entry.trackId(), entry, changed)
          && changed.status() == Status.REFUSED) {
        contacts.discardEntry(entry.createRequest(settings.precision()));
      }
    }
    // If the write fails, the file still says unknown, which is true.
    publishEntries(newEntriesById);
    writeFile(newEntriesById, Set.of());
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
    if (Refusals.isTransient(refused.reason())) {
      return entry.outcome();
    }
    String suffix =
        entry.status() == Status.UNKNOWN ? "; an earlier attempt can have been saved" : "";
    return new Outcome(Status.REFUSED, refused.reason(), refused.detail() + suffix, 0);
  }

  private void storeEntry(OutboxEntry entry) {
    Map<String, OutboxEntry> newEntriesById = new HashMap<>(entriesById);
    newEntriesById.put(entry.trackId(), entry);
    writeFile(newEntriesById, sentEntries);
    publishEntries(newEntriesById);
  }

  private void publishEntries(Map<String, OutboxEntry> newEntriesById) {
    Map<String, OutboxEntry> listedEntriesById = new HashMap<>();
    newEntriesById.forEach(
        (trackId, entry) ->
            (entry.status().isListed() ? listedEntriesById : finishedEntriesById)
                .put(trackId, entry));
    entriesById = listedEntriesById;
  }

  private void writeFile(Map<String, OutboxEntry> newEntriesById, Set<OutboxEntry> unknownEntries) {
    try {
      file.writeEntries(
          sortEntries(newEntriesById).stream()
              .filter(entry -> entry.status().isListed())
              .map(
                  entry ->
                      unknownEntries.contains(entry)
                          ? entry.withOutcome(new Outcome(Status.UNKNOWN))
                          : entry)
              .toList());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<OutboxEntry> sortEntries(Map<String, OutboxEntry> entries) {
    return entries.values().stream()
        .sorted(
            Comparator.comparingLong(OutboxEntry::decidedAtMillis)
                .thenComparing(OutboxEntry::trackId))
        .toList();
  }
}

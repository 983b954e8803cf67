package org.trackpicture.server.access;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;

/**
 * An append-only NDJSON record of operator and administrator actions. A thread of its own writes
 * and syncs the file. An entry that cannot be written goes to the process log and is counted.
 *
 * <p>A full file is renamed with the time as a suffix. No file is deleted, since that would let a
 * caller erase earlier entries by adding new ones. Each credential has two budgets instead. Past
 * that for actions, they are refused. Past that for forbidden attempts, they are only counted. An
 * action also needs a third, small budget, and uses it if it is invalid or too many files are full.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final int QUEUE_CAPACITY = 10_000;
  private static final int MAX_UNSYNCED_ENTRY_COUNT = 500;

  /** A stalled disk must not stop operators, so their actions continue after this long. */
  private static final long SYNC_TIMEOUT_MILLIS = 500;

  private static final long MAX_FILE_BYTES = 16L << 20;
  private static final int MAX_FULL_FILE_COUNT = 64;
  private static final DateTimeFormatter SUFFIX_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSSSS'Z'").withZone(ZoneOffset.UTC);

  /** The burst of 100,000 actions can drop every track of a brigade's picture. */
  private static final int ACTIONS_PER_SECOND = 200;

  private static final int ATTEMPTS_PER_SECOND = 2;
  private static final int BURST_SECONDS = 500;

  private final RateLimiter actionLimiter;
  private final RateLimiter attemptLimiter;
  private final RateLimiter refusalLimiter;

  /** Has only credentials that were issued, so their number bounds it. */
  private final Map<Credential, Long> omittedCountsByCaller = new ConcurrentHashMap<>();

  private final AtomicLong omittedCount = new AtomicLong();
  private final Path file;
  private final long maxFileBytes;
  private final AtomicLong failureCount = new AtomicLong();
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(QUEUE_CAPACITY),
          task -> new Thread(task, "audit-log"));
  private volatile FileChannel channel;
  private volatile boolean hasTooManyFiles;

  // Only the executor uses these.
  private final List<PendingEntry> unsyncedEntries = new ArrayList<>();
  private boolean mayEndInPartialLine = true;
  private Object openFileKey;

  private record PendingEntry(ObjectNode entry, CompletableFuture<Boolean> completion) {}

  /** Opens {@code file} for appending, and creates it with mode 0600 if it does not exist. */
  public AuditLog(Path file) throws IOException {
    this(file, MAX_FILE_BYTES, System::nanoTime);
  }

  AuditLog(Path file, long maxFileBytes, LongSupplier nanoClock) throws IOException {
    actionLimiter = new RateLimiter(ACTIONS_PER_SECOND, BURST_SECONDS, nanoClock);
    attemptLimiter = new RateLimiter(ATTEMPTS_PER_SECOND, BURST_SECONDS, nanoClock);
    refusalLimiter = new RateLimiter(ATTEMPTS_PER_SECOND, BURST_SECONDS, nanoClock);
    this.file = file;
    this.maxFileBytes = maxFileBytes;
    channel = openFile(file);
    openFileKey = readFileKey(file);
    countFullFiles();
  }

  private void countFullFiles() throws IOException {
    String prefix = file.getFileName() + ".";
    try (Stream<Path> files = Files.list(file.toAbsolutePath().getParent())) {
      long count = files.filter(other -> other.getFileName().toString().startsWith(prefix)).count();
      if (count >= MAX_FULL_FILE_COUNT && !hasTooManyFiles) {
        LOGGER.warn(
            "{} has {} full files; until they are archived, each credential gets {} actions a second",
            file,
            count,
            ATTEMPTS_PER_SECOND);
      }
      hasTooManyFiles = count >= MAX_FULL_FILE_COUNT;
    }
  }

  private static Object readFileKey(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  private static FileChannel openFile(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.APPEND),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /**
   * Returns whether {@code caller} may submit one more action. {@link #appendRequest} and {@link
   * #appendResult} must follow.
   */
  public boolean admitAction(Credential caller) {
    boolean admitted =
        (hasTooManyFiles ? refusalLimiter.admitEvent(caller) : !refusalLimiter.isExhausted(caller))
            && actionLimiter.admitEvent(caller);
    if (!admitted) {
      countOmission(caller);
    }
    return admitted;
  }

  /**
   * Records the intent of an action, which must not start before the returned future completes. The
   * entry is then durable, or was passed to the process log.
   */
  public CompletableFuture<?> appendRequest(
      Credential caller, String remoteAddress, String action, String target) {
    PendingEntry pending = queueEntry(caller, remoteAddress, action, target, "requested");
    return pending
        .completion()
        .orTimeout(SYNC_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(
            timeout -> {
              LOGGER.warn(
                  "audit log {} was not synced within {} ms: {}",
                  file,
                  SYNC_TIMEOUT_MILLIS,
                  pending.entry());
              return false;
            });
  }

  /**
   * Records the result of an action that {@link #admitAction} admitted. None is omitted, because an
   * intent without a result reads as possibly applied.
   */
  public void appendResult(
      Credential caller, String remoteAddress, String action, String target, Result result) {
    if (result instanceof Result.Saved saved) {
      appendEntry(caller, remoteAddress, action, target, "saved as version " + saved.version());
    } else if (result instanceof Result.Superseded superseded) {
      appendEntry(
          caller, remoteAddress, action, target, "superseded by version " + superseded.version());
    } else if (result instanceof Result.Refused refused) {
      if (refused.reason() == RefusalReason.INVALID) {
        refusalLimiter.admitEvent(caller);
      }
      appendEntry(caller, remoteAddress, action, target, "refused: " + refused.detail());
    } else {
      appendEntry(
          caller,
          remoteAddress,
          action,
          target,
          result instanceof Result.Local ? "local" : "unknown");
    }
  }

  /** Records an action that was not submitted, or counts it if {@code caller} has made too many. */
  public void appendAttempt(
      Credential caller, String remoteAddress, String action, String target, String outcome) {
    if (attemptLimiter.admitEvent(caller)) {
      appendEntry(caller, remoteAddress, action, target, outcome);
    } else {
      countOmission(caller);
    }
  }

  /** Queues one entry. {@code target} names what {@code action} applies to, with its parameters. */
  public void appendEntry(
      Credential caller, String remoteAddress, String action, String target, String outcome) {
    queueEntry(caller, remoteAddress, action, target, outcome);
  }

  private PendingEntry queueEntry(
      Credential caller, String remoteAddress, String action, String target, String outcome) {
    ObjectNode entry =
        JsonNodeFactory.instance
            .objectNode()
            .put("time", Instant.now().toString())
            .put("credential", caller.id())
            .put("role", caller.role().getPublicName())
            .put("remote_address", remoteAddress)
            .put("action", action)
            .put("target", target)
            .put("outcome", outcome);
    Long omittedBeforeCount = omittedCountsByCaller.remove(caller);
    if (omittedBeforeCount != null) {
      entry.put("omitted_before", omittedBeforeCount);
    }
    PendingEntry pending = new PendingEntry(entry, new CompletableFuture<>());
    try {
      executor.execute(() -> writeEntry(pending));
    } catch (RejectedExecutionException exception) {
      reportFailure(pending, "the queue is full or closed");
    }
    return pending;
  }

  public long getFailureCount() {
    return failureCount.get();
  }

  /** Returns the number of attempts without effect that have no entry. */
  public long getOmittedCount() {
    return omittedCount.get();
  }

  private void countOmission(Credential caller) {
    omittedCount.incrementAndGet();
    omittedCountsByCaller.merge(caller, 1L, Long::sum);
  }

  private void writeEntry(PendingEntry pending) {
    try {
      if (!Files.exists(file) || !readFileKey(file).equals(openFileKey)) {
        // Another program has moved, deleted or replaced the open file.
        reopenFile();
      }
      if (mayEndInPartialLine) {
        truncatePartialLine();
      }
      if (channel.size() >= maxFileBytes) {
        rotateFile();
        countFullFiles();
      } else if (hasTooManyFiles) {
        countFullFiles();
      }
      ByteBuffer line = StandardCharsets.UTF_8.encode(pending.entry() + "\n");
      mayEndInPartialLine = true;
      while (line.hasRemaining()) {
        channel.write(line);
      }
      mayEndInPartialLine = false;
      unsyncedEntries.add(pending);
    } catch (IOException exception) {
      reportFailure(pending, exception.toString());
    }
    if (executor.getQueue().isEmpty() || unsyncedEntries.size() >= MAX_UNSYNCED_ENTRY_COUNT) {
      syncEntries();
    }
  }

  private void syncEntries() {
    try {
      channel.force(false);
      unsyncedEntries.forEach(pending -> pending.completion().complete(true));
    } catch (IOException exception) {
      unsyncedEntries.forEach(pending -> reportFailure(pending, exception.toString()));
    }
    unsyncedEntries.clear();
  }

  /** Removes what a failed write or a crash has left after the last line feed. */
  private void truncatePartialLine() throws IOException {
    if (Files.exists(file) && Files.size(file) == channel.size()) {
      try (FileChannel input = FileChannel.open(file)) {
        ByteBuffer lastByte = ByteBuffer.allocate(1);
        long length = input.size();
        while (length > 0
            && input.read(lastByte.clear(), length - 1) == 1
            && lastByte.get(0) != '\n') {
          length--;
        }
        channel.truncate(length);
      }
    }
  }

  /** After a failure, the next entry tries again. */
  private void rotateFile() throws IOException {
    Files.move(
        file, file.resolveSibling(file.getFileName() + "." + SUFFIX_FORMAT.format(Instant.now())));
    reopenFile();
  }

  private void reopenFile() throws IOException {
    syncEntries();
    FileChannel previousChannel = channel;
    channel = openFile(file);
    previousChannel.close();
    openFileKey = readFileKey(file);
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
      directory.force(true);
    }
  }

  private void reportFailure(PendingEntry pending, String cause) {
    failureCount.incrementAndGet();
    LOGGER.error("cannot append to audit log {} ({}): {}", file, cause, pending.entry());
    pending.completion().complete(false);
  }

  /** Writes the queued entries and closes the file. */
  @Override
  public void close() throws IOException {
    executor.shutdown();
    try {
      executor.awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    channel.close();
  }
}

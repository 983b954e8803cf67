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
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.track.Result;

/**
 * An append-only NDJSON record of operator and administrator actions. A thread of its own writes
 * and syncs the file. An entry that cannot be written goes to the process log and is counted.
 *
 * <p>A full file is renamed with the time as a suffix. No file is deleted, since that would let a
 * caller erase earlier entries by adding new ones. Each credential has two budgets instead. Past
 * that for actions, they are refused. Past that for attempts without effect, they are only counted.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final int QUEUE_CAPACITY = 10_000;
  private static final long MAX_FILE_BYTES = 16L << 20;
  private static final DateTimeFormatter SUFFIX_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSSSS'Z'").withZone(ZoneOffset.UTC);

  /** The burst of 100,000 actions can drop every track of a brigade's picture. */
  private static final int ACTIONS_PER_SECOND = 200;

  private static final int ATTEMPTS_PER_SECOND = 2;
  private static final int BURST_SECONDS = 500;

  private final RateLimiter actionLimiter;
  private final RateLimiter attemptLimiter;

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

  /** Opens {@code file} for appending, and creates it with mode 0600 if it does not exist. */
  public AuditLog(Path file) throws IOException {
    this(file, MAX_FILE_BYTES, System::nanoTime);
  }

  AuditLog(Path file, long maxFileBytes, LongSupplier nanoClock) throws IOException {
    actionLimiter = new RateLimiter(ACTIONS_PER_SECOND, BURST_SECONDS, nanoClock);
    attemptLimiter = new RateLimiter(ATTEMPTS_PER_SECOND, BURST_SECONDS, nanoClock);
    this.file = file;
    this.maxFileBytes = maxFileBytes;
    channel = openFile(file);
  }

  private static FileChannel openFile(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.APPEND),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /**
   * Returns whether {@code caller} may submit one more action. {@link #appendResult} must follow.
   */
  public boolean admitAction(Credential caller) {
    boolean admitted = actionLimiter.admitEvent(caller);
    if (!admitted) {
      countOmission(caller);
    }
    return admitted;
  }

  /** Records the result of an action that {@link #admitAction} admitted. */
  public void appendResult(
      Credential caller, String remoteAddress, String action, String target, Result result) {
    if (result instanceof Result.Saved saved) {
      appendEntry(caller, remoteAddress, action, target, "saved as version " + saved.version());
    } else if (result instanceof Result.Superseded superseded) {
      appendAttempt(
          caller, remoteAddress, action, target, "superseded by version " + superseded.version());
    } else if (result instanceof Result.Refused refused) {
      appendAttempt(caller, remoteAddress, action, target, "refused: " + refused.detail());
    } else {
      appendEntry(caller, remoteAddress, action, target, "unknown");
    }
  }

  /** Records an action that had no effect, or counts it if {@code caller} has made too many. */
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
    try {
      executor.execute(() -> writeEntry(entry));
    } catch (RejectedExecutionException exception) {
      reportFailure(entry, "the queue is full or closed");
    }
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

  private void writeEntry(ObjectNode entry) {
    try {
      if (channel.size() >= maxFileBytes) {
        rotateFile();
      }
      ByteBuffer line = StandardCharsets.UTF_8.encode(entry + "\n");
      while (line.hasRemaining()) {
        channel.write(line);
      }
      if (executor.getQueue().isEmpty()) {
        channel.force(false);
      }
    } catch (IOException exception) {
      reportFailure(entry, exception.toString());
    }
  }

  /** After a failure, the next entry tries again. */
  private void rotateFile() throws IOException {
    FileChannel fullChannel = channel;
    fullChannel.force(false);
    if (Files.exists(file)) {
      Files.move(
          file,
          file.resolveSibling(file.getFileName() + "." + SUFFIX_FORMAT.format(Instant.now())));
    }
    channel = openFile(file);
    fullChannel.close();
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
      directory.force(true);
    }
  }

  private void reportFailure(ObjectNode entry, String cause) {
    failureCount.incrementAndGet();
    LOGGER.error("cannot append to audit log {} ({}): {}", file, cause, entry);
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

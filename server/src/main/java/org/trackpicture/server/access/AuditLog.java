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
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An append-only NDJSON record of operator and administrator actions. A thread of its own writes
 * and syncs the file. An entry that cannot be written goes to the process log and is counted.
 *
 * <p>A full file is renamed with the time as a suffix. No file is deleted, since that would let a
 * caller erase earlier entries by adding new ones.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final int QUEUE_CAPACITY = 10_000;
  private static final long MAX_FILE_BYTES = 16L << 20;
  private static final DateTimeFormatter SUFFIX_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSSSS'Z'").withZone(ZoneOffset.UTC);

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
    this(file, MAX_FILE_BYTES);
  }

  AuditLog(Path file, long maxFileBytes) throws IOException {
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
    try {
      executor.execute(() -> writeEntry(entry));
    } catch (RejectedExecutionException exception) {
      reportFailure(entry, "the queue is full or closed");
    }
  }

  public long getFailureCount() {
    return failureCount.get();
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

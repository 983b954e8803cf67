package org.trackpicture.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.task.TaskErrors;

/** Rewrites a small file whenever its contents change, on a thread of its own. */
public final class PolledFile implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PolledFile.class);
  private static final int POLL_INTERVAL_MILLIS = 250;
  private static final int CLOSE_TIMEOUT_MILLIS = 2_000;

  /** A preallocated file has between one and two times this much room for longer contents. */
  static final int RESERVED_BYTES = 16 * 1024;

  /** Encodes the present contents of the file. */
  public interface Encoder {
    byte[] encodeContents() throws IOException;
  }

  /** Encodes one value of the contents. */
  public interface ValueEncoder<T> {
    byte[] encodeValue(T value) throws IOException;
  }

  /** Encodes the value of {@code source} only when it has changed. It serves one file. */
  public static <T> Encoder createCachingEncoder(Supplier<T> source, ValueEncoder<T> encoder) {
    return new Encoder() {
      private @Nullable T encodedValue;
      private byte[] contents = {};

      @Override
      public byte[] encodeContents() throws IOException {
        T value = source.get();
        if (!Objects.equals(value, encodedValue)) {
          contents = encoder.encodeValue(value);
          encodedValue = value;
        }
        return contents;
      }
    };
  }

  private interface Writer {
    void writeFile(Path file, byte[] contents) throws IOException;
  }

  private final Path file;
  private final Writer writer;
  private final Encoder encoder;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("polled-file", true));
  private byte[] writtenContents = {};
  private boolean hasFailed;

  /**
   * Replaces the file atomically. Nothing is written before {@code encoder} first returns a
   * non-empty array.
   */
  public PolledFile(Path file, Encoder encoder) {
    this(file, POLL_INTERVAL_MILLIS, encoder);
  }

  PolledFile(Path file, int pollIntervalMillis, Encoder encoder) {
    this(file, pollIntervalMillis, encoder, AtomicFiles::replaceFile);
  }

  private PolledFile(Path file, int pollIntervalMillis, Encoder encoder, Writer writer) {
    this.file = file;
    this.writer = writer;
    this.encoder = encoder;
    TaskErrors.schedulePeriodicTask(
        executor, pollIntervalMillis, pollIntervalMillis, this::writeChanges);
  }

  /**
   * Pads the contents with zeros and overwrites the file in place, which a full disk allows. A
   * crash can tear such a write, so the contents need a checksum.
   */
  public static PolledFile createPreallocated(Path file, Encoder encoder) {
    return new PolledFile(
        file,
        POLL_INTERVAL_MILLIS,
        () -> padContents(encoder.encodeContents()),
        PolledFile::overwriteFile);
  }

  private static byte[] padContents(byte[] contents) {
    return Arrays.copyOf(contents, (contents.length / RESERVED_BYTES + 2) * RESERVED_BYTES);
  }

  private static void overwriteFile(Path file, byte[] contents) throws IOException {
    Files.write(file, contents, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    DataDirectory.syncDirectory(file.resolveSibling("."));
  }

  private void writeChanges() {
    try {
      byte[] contents = encoder.encodeContents();
      if (Arrays.equals(contents, writtenContents)) {
        return;
      }
      writer.writeFile(file, contents);
      writtenContents = contents;
      hasFailed = false;
    } catch (IOException exception) {
      if (!hasFailed) {
        LOGGER.warn("cannot write {}; retrying: {}", file, ErrorMessages.describeError(exception));
      }
      hasFailed = true;
    }
  }

  /** Writes any change at once. Completes with false if that fails or the disk blocks. */
  public CompletableFuture<Boolean> writeNow() {
    return CompletableFuture.supplyAsync(
            () -> {
              writeChanges();
              return !hasFailed;
            },
            executor)
        .completeOnTimeout(false, CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Writes the last changes, unless the disk blocks. */
  @Override
  public void close() {
    if (executor.isShutdown()) {
      return;
    }
    executor.execute(this::writeChanges);
    executor.shutdown();
    try {
      if (!executor.awaitTermination(CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
        LOGGER.warn("the disk did not write {} within {} ms", file, CLOSE_TIMEOUT_MILLIS);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}

package org.trackpicture.lab.history;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.LabJson;
import org.trackpicture.lab.cluster.Polling;

/**
 * Writes one agent's history. Thread-safe. One background thread does the I/O, so that a slow disk
 * does not delay a console.
 */
public final class HistoryWriter implements Closeable {
  private static final int MAX_QUEUED_CHUNK_COUNT = 16_384;
  private static final int MAX_VIOLATION_DETAILS_PER_KIND = 20;

  private final Path directory;
  private final Map<String, OutputStream> outputsByName = new HashMap<>();
  private final Map<String, ByteWriter> chunksByName = new LinkedHashMap<>();
  private final List<Event> pendingEvents = new ArrayList<>();
  private final Map<ViolationKind, Long> violationCounts = new EnumMap<>(ViolationKind.class);
  private final AtomicReference<IOException> failure = new AtomicReference<>();
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_CHUNK_COUNT),
          (task, pool) ->
              failure.compareAndSet(
                  null,
                  new IOException("the disk is too slow for the history; raise history_sampling")));
  private int trackCount;

  /** Replaces an earlier history in {@code directory}. */
  public HistoryWriter(Path directory, HistoryHeader header) throws IOException {
    this.directory = Files.createDirectories(directory);
    Files.writeString(directory.resolve(HistoryFiles.HEADER), LabJson.formatValue(header));
    for (String name : HistoryFiles.getDataFileNames(header)) {
      outputsByName.put(name, Files.newOutputStream(directory.resolve(name)));
    }
  }

  /** Returns the index under which the other methods know {@code trackId}. */
  public synchronized int addTrack(String trackId) {
    getChunk(HistoryFiles.TRACKS).writeString(trackId);
    return trackCount++;
  }

  public synchronized void addSubmission(int trackIndex, Submission submission) {
    submission.writeTo(getChunk(HistoryFiles.SUBMISSIONS).writeUnsigned(trackIndex));
  }

  public synchronized void addUpdate(int trackIndex, ShownUpdate update) {
    update.writeTo(getChunk(HistoryFiles.UPDATES).writeUnsigned(trackIndex));
  }

  public synchronized void addEvent(Event event) {
    pendingEvents.add(event);
  }

  /** All violations are counted. The first few of each kind keep their detail. */
  public synchronized void addViolation(int atMillis, ViolationKind kind, Supplier<String> detail) {
    if (violationCounts.merge(kind, 1L, Long::sum) <= MAX_VIOLATION_DETAILS_PER_KIND) {
      addEvent(new Event.ViolationSeen(atMillis, kind, 1, detail.get()));
    }
  }

  public ConsoleLog createConsoleLog(int consoleIndex) {
    String name = HistoryFiles.getConsoleFileName(consoleIndex);
    return new ConsoleLog(chunk -> writeChunk(name, chunk));
  }

  /** Call it about once a second: it bounds the memory in use and what a crash loses. */
  public synchronized void flushHistory() {
    chunksByName.forEach(this::writeChunk);
    chunksByName.clear();
    StringBuilder lines = new StringBuilder();
    try {
      for (Event event : pendingEvents) {
        lines.append(HistoryFiles.EVENT_WRITER.writeValueAsString(event)).append('\n');
      }
    } catch (IOException exception) {
      failure.compareAndSet(null, exception);
    }
    pendingEvents.clear();
    writeBytes(HistoryFiles.EVENTS, lines.toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Marks the history as complete. Flush the console logs first. */
  public synchronized void addEndMarker(int atMillis) {
    violationCounts.forEach(
        (kind, count) -> {
          if (count > MAX_VIOLATION_DETAILS_PER_KIND) {
            addEvent(
                new Event.ViolationSeen(
                    atMillis,
                    kind,
                    count - MAX_VIOLATION_DETAILS_PER_KIND,
                    "further violations of this kind"));
          }
        });
    addEvent(new Event.RecordingEnded(atMillis));
  }

  /** Throws if any write failed. */
  @Override
  public void close() throws IOException {
    flushHistory();
    executor.shutdown();
    Polling.waitUntil(executor::isTerminated, Duration.ofMillis(5), Duration.ofHours(1));
    for (OutputStream output : outputsByName.values()) {
      output.close();
    }
    IOException cause = failure.get();
    if (cause != null) {
      throw new LabException(
          "cannot write the history in " + directory + ": " + cause.getMessage(), cause);
    }
  }

  private ByteWriter getChunk(String name) {
    return chunksByName.computeIfAbsent(name, key -> new ByteWriter());
  }

  private void writeChunk(String name, ByteWriter chunk) {
    byte[] contents = chunk.toByteArray();
    writeBytes(
        name,
        ByteBuffer.allocate(Integer.BYTES + contents.length)
            .putInt(contents.length)
            .put(contents)
            .array());
  }

  private void writeBytes(String name, byte[] bytes) {
    OutputStream output = Objects.requireNonNull(outputsByName.get(name), name);
    executor.execute(
        () -> {
          try {
            output.write(bytes);
          } catch (IOException exception) {
            failure.compareAndSet(null, exception);
          }
        });
  }
}

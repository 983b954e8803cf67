package org.trackpicture.server.archive;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.PictureRecorder;
import org.trackpicture.server.task.TaskErrors;
import org.trackpicture.server.task.ThreadPriorities;

/**
 * A post's track history: the versions that it has shown. All disk access is on a thread of its own
 * or on a reader's, and any failure costs only a gap. Thread-safe.
 */
public final class TrackArchive implements AutoCloseable {
  public static final String DIRECTORY_NAME = "history";

  private static final Logger LOGGER = LoggerFactory.getLogger(TrackArchive.class);

  /** A kill loses at most this interval. */
  private static final long WRITE_INTERVAL_MILLIS = 1_000;

  private static final long FLUSH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long FLUSH_POLL_MILLIS = 10;

  /** Each attempt copies and encodes the whole picture. */
  private static final int WRITES_PER_RETRY = 10;

  /** A writer that cannot keep up starts segments at most at this rate, in tracks per second. */
  private static final int MAX_PICTURE_TRACKS_PER_WRITE = 40_000;

  private final ArchiveSettings settings;
  private final Precision precision;
  private final SegmentStore store;
  private final RecordingQueue queue = new RecordingQueue();
  private final OutageLog outages = new OutageLog();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("track-archive", true, ThreadPriorities.HISTORY));
  private CompletableFuture<Void> flush = CompletableFuture.completedFuture(null);
  private ChunkEncoder encoder;
  private int retryCountdown;
  private boolean hasFailed;
  private boolean isLoaded;
  private volatile long writtenUntilMillis;

  public TrackArchive(Path directory, ArchiveSettings settings, Precision precision) {
    this.settings = settings;
    this.precision = precision;
    store = new SegmentStore(directory, settings);
    encoder = new ChunkEncoder(precision, 0);
  }

  public void startThread() {
    TaskErrors.schedulePeriodicTask(executor, 0, WRITE_INTERVAL_MILLIS, this::runPeriodicWrite);
  }

  public PictureRecorder getRecorder() {
    return queue;
  }

  public OutageLog getOutages() {
    return outages;
  }

  public boolean isRecording() {
    return queue.isRecording();
  }

  public long getByteCount() {
    return store.getByteCount();
  }

  /**
   * Waits until the files reach {@code untilMillis}, and returns a reader of them. What a slow disk
   * has not taken within a second appears as a gap.
   */
  public ArchiveReader createReader(long untilMillis) {
    long deadlineNanos = System.nanoTime() + FLUSH_TIMEOUT_NANOS;
    try {
      while (writtenUntilMillis <= untilMillis && System.nanoTime() - deadlineNanos < 0) {
        requestFlush().get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (writtenUntilMillis >= untilMillis || !queue.isRecording()) {
          break;
        }
        Thread.sleep(FLUSH_POLL_MILLIS);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException exception) {
      LOGGER.debug("reading the history without its last steps", exception);
    }
    return new ArchiveReader(store.getSegments(), precision);
  }

  @Override
  public void close() {
    if (!executor.isShutdown()) {
      executor.execute(this::writeBatches);
      executor.execute(store::endSegment);
      executor.shutdown();
    }
    try {
      executor.awaitTermination(FLUSH_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** Readers share a request, so that a stalled disk cannot fill the executor's queue. */
  private synchronized CompletableFuture<Void> requestFlush() {
    if (flush.isDone()) {
      flush = CompletableFuture.runAsync(this::writeBatches, executor);
    }
    return flush;
  }

  /** Only a caller that does not use {@link #startThread} may call this, once a second. */
  public void runPeriodicWrite() {
    writeBatches();
    if (retryCountdown > 0) {
      retryCountdown--;
      return;
    }
    try {
      if (!isLoaded) {
        store.loadSegments();
        isLoaded = true;
      }
      if (queue.isIdle() && settings.retentionMillis() > 0) {
        store.endSegment();
        store.reserveSpace(0);
        queue.allowStart();
      }
    } catch (IOException exception) {
      handleFailure(exception);
    }
  }

  private void writeBatches() {
    try {
      for (RecordingQueue.Batch batch : queue.takeBatches()) {
        writeBatch(batch);
      }
    } catch (IOException | RuntimeException | Error exception) {
      handleFailure(exception);
    }
  }

  private void writeBatch(RecordingQueue.Batch batch) throws IOException {
    List<TrackState> picture = batch.picture();
    if (picture != null) {
      long sinceMillis = batch.period().sinceMillis();
      store.endSegment();
      retryCountdown = picture.size() / MAX_PICTURE_TRACKS_PER_WRITE;
      encoder = new ChunkEncoder(precision, picture.size());
      ShownStates states = new ShownStates();
      picture.forEach(track -> states.addState(track, sinceMillis));
      Period period = new Period(sinceMillis, sinceMillis);
      store.appendChunk(encoder.encodeChunk(states, period, true), period, batch.isPartial());
    }
    store.appendChunk(
        encoder.encodeChunk(batch.steps(), batch.period(), false),
        batch.period(),
        batch.isPartial());
    writtenUntilMillis = batch.period().untilMillis();
    if (hasFailed) {
      hasFailed = false;
      LOGGER.info("recording the track history again");
    }
  }

  private void handleFailure(Throwable cause) {
    queue.abortSegment();
    store.endSegment();
    retryCountdown = WRITES_PER_RETRY;
    if (!hasFailed) {
      hasFailed = true;
      LOGGER.warn("not recording the track history: {}", cause.toString());
    }
  }
}

package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.RecordCodec;
import org.trackpicture.server.storage.SnapshotFile;

/**
 * Keeps a decoder's state in a file, so that a message has the same effect after a restart as
 * before it. Thread-safe.
 */
final class PersistentDecoder implements FrameDecoder, AutoCloseable {
  private static final long MIN_WRITE_INTERVAL_MILLIS = 1_000;

  /** A large state is written less often, because the post's log shares the disk. */
  private static final int MAX_BYTES_PER_MILLISECOND = 256;

  /** While it is written, an entry and its copies take about 1 KiB, so a table 1/64 of the heap. */
  static final long MAX_STORED_COUNT = Math.min(50_000, Runtime.getRuntime().maxMemory() / 65_536);

  private final FrameDecoder decoder;
  private final LongSupplier minTimeMillis;
  private final SnapshotFile file;
  private long frameCount;
  private long dueFrameCount;
  private long nextWriteNanos = System.nanoTime();

  /** The file omits what was last heard before {@code minTimeMillis}. */
  PersistentDecoder(FrameDecoder decoder, Path path, LongSupplier minTimeMillis) {
    this.decoder = decoder;
    this.minTimeMillis = minTimeMillis;
    SnapshotFile.readRecords(
        path,
        reader -> {
          decoder.restoreState(reader.readBytes());
          return decoder;
        });
    file = new SnapshotFile(path, 0, this::getDueFrameCount, this::encodeState);
  }

  /** Returns the last matches in a table whose most recently used entries come last. */
  static <T> List<T> selectStored(Collection<T> entries, Predicate<T> filter) {
    long matchCount = entries.stream().filter(filter).count();
    return entries.stream()
        .filter(filter)
        .skip(Math.max(0, matchCount - MAX_STORED_COUNT))
        .toList();
  }

  @Override
  public synchronized void decodeFrame(
      ByteBuf frame, String source, long receivedAtMillis, FeedSink sink) {
    frameCount++;
    decoder.decodeFrame(frame, source, receivedAtMillis, sink);
  }

  @Override
  public synchronized long getCachedLabelMillis(String trackId) {
    return decoder.getCachedLabelMillis(trackId);
  }

  @Override
  public synchronized Record copyState(long minMillis) {
    return decoder.copyState(minMillis);
  }

  @Override
  public synchronized void restoreState(byte[] bytes) {
    decoder.restoreState(bytes);
  }

  @Override
  public void close() {
    synchronized (this) {
      dueFrameCount = frameCount;
    }
    file.close();
  }

  private synchronized long getDueFrameCount() {
    if (System.nanoTime() - nextWriteNanos >= 0) {
      dueFrameCount = frameCount;
    }
    return dueFrameCount;
  }

  private void encodeState(Consumer<byte[]> consumer) {
    Record state = copyState(minTimeMillis.getAsLong());
    byte[] bytes = ByteWriter.encode(writer -> RecordCodec.write(state, writer));
    long intervalMillis =
        Math.max(MIN_WRITE_INTERVAL_MILLIS, bytes.length / MAX_BYTES_PER_MILLISECOND);
    synchronized (this) {
      nextWriteNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(intervalMillis);
    }
    consumer.accept(bytes);
  }
}

package org.trackpicture.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.server.config.ErrorMessages;

/**
 * Keeps a file equal to a table in memory. The file is a format number and the table's records,
 * each with its length and its CRC-32C. A large table is written less often.
 */
public final class SnapshotFile implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFile.class);
  private static final int FORMAT = 1;

  /** Encoding takes at most one part in this many of a processor. */
  private static final int INTERVALS_PER_ENCODING = 20;

  /** A file of this size is cheap to write at once, and to copy. */
  private static final int SMALL_FILE_BYTES = 256 * 1024;

  /** Behind damage, each offset is tried as the start of a record of at most this size. */
  private static final int MAX_RECOVERED_BYTES = 16 * 1024;

  private static final int MAX_NUMBER_BYTES = 10;

  /** The table, which the file's threads read. */
  public interface Table {
    void encodeRecords(Consumer<byte[]> consumer);
  }

  private final Path path;
  private final long minIntervalNanos;
  private final LongSupplier changeCounter;
  private final Table table;
  private final List<PolledFile> files = new ArrayList<>();
  private final AtomicLong requiredChangeCount = new AtomicLong(-1);
  private volatile boolean isClosing;
  private volatile boolean fitsCopy;
  private byte[] contents = {};
  private long encodedChangeCount = -1;
  private long nextEncodingNanos = System.nanoTime();

  /** {@code changeCounter} grows with each change of {@code table}. */
  public SnapshotFile(Path path, long minIntervalMillis, LongSupplier changeCounter, Table table) {
    this.path = path;
    minIntervalNanos = minIntervalMillis * 1_000_000;
    this.changeCounter = changeCounter;
    this.table = table;
    files.add(new PolledFile(path, this::encodeContents));
  }

  /** Also keeps the first records in a file that a full disk does not stop. */
  public SnapshotFile addPreallocatedCopy() {
    files.add(
        PolledFile.createPreallocated(
            getCopyPath(path),
            () -> {
              byte[] bytes = encodeContents();
              return Arrays.copyOf(bytes, Math.min(bytes.length, SMALL_FILE_BYTES));
            }));
    return this;
  }

  public static Path getCopyPath(Path path) {
    return path.resolveSibling(path.getFileName() + ".copy");
  }

  /** Returns the intact records, and keeps a copy of a damaged file. Damage never stops a start. */
  public static <T> List<T> readRecords(Path path, Function<ByteReader, T> decoder) {
    List<T> records = new ArrayList<>();
    try {
      byte[] contents = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
      int skippedCount = decodeRecords(contents, bytes -> records.add(decoder.apply(bytes)));
      if (skippedCount > 0) {
        Path copy = path.resolveSibling(path.getFileName() + ".corrupt");
        LOGGER.error("{} bytes of {} are unreadable; see the copy {}", skippedCount, path, copy);
        Files.write(copy, contents);
      }
    } catch (IOException exception) {
      LOGGER.error("cannot read or copy {}: {}", path, ErrorMessages.describeError(exception));
    }
    return records;
  }

  /** Returns the count of damaged bytes. What follows a copy's padding is outdated. */
  private static int decodeRecords(byte[] contents, Consumer<ByteReader> consumer) {
    if (contents.length > 0 && contents[0] != FORMAT) {
      return contents.length;
    }
    int skippedCount = 0;
    int zeroCount = 0;
    for (int offset = 1; offset < contents.length && zeroCount < PolledFile.RESERVED_BYTES; ) {
      zeroCount = contents[offset] == 0 ? zeroCount + 1 : 0;
      int byteCount =
          zeroCount > 0 ? 0 : decodeRecord(contents, offset, skippedCount > 0, consumer);
      skippedCount += byteCount == 0 && zeroCount == 0 ? 1 : 0;
      offset += Math.max(1, byteCount);
    }
    return skippedCount;
  }

  /** Returns the size of the record at {@code offset}, or 0 if none that is intact starts there. */
  private static int decodeRecord(
      byte[] contents, int offset, boolean followsDamage, Consumer<ByteReader> consumer) {
    try {
      long length = readNumber(contents, offset);
      int start = offset + countNumberBytes(length);
      if (length <= 0
          || length >= contents.length - start
          || (followsDamage && length > MAX_RECOVERED_BYTES)) {
        return 0;
      }
      int end = start + (int) length;
      byte[] bytes = Arrays.copyOfRange(contents, start, end);
      long checksum = readNumber(contents, end);
      if (checksum != computeChecksum(bytes)) {
        return 0;
      }
      consumer.accept(new ByteReader(bytes));
      return end + countNumberBytes(checksum) - offset;
    } catch (MalformedDataException exception) {
      return 0;
    }
  }

  private static long readNumber(byte[] contents, int offset) {
    return new ByteReader(Arrays.copyOfRange(contents, offset, offset + MAX_NUMBER_BYTES))
        .readUnsigned();
  }

  private static int countNumberBytes(long number) {
    return new ByteWriter().writeUnsigned(number).getLength();
  }

  /**
   * Writes every change so far, whatever the table's size. Completes with whether the file, or else
   * its copy, has all records.
   */
  public CompletableFuture<Boolean> storeChanges() {
    requiredChangeCount.accumulateAndGet(changeCounter.getAsLong(), Math::max);
    List<CompletableFuture<Boolean>> writes = files.stream().map(PolledFile::writeNow).toList();
    CompletableFuture<Boolean> copyWrite = writes.get(writes.size() - 1);
    return writes
        .get(0)
        .thenCombine(copyWrite, (isWritten, isCopied) -> isWritten || (isCopied && fitsCopy));
  }

  /**
   * Writes the changes, unless a large table was encoded too recently. Completes once they are
   * written, have failed or have timed out.
   */
  public CompletableFuture<?> writeNow() {
    return CompletableFuture.allOf(
        files.stream().map(PolledFile::writeNow).toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    isClosing = true;
    files.forEach(PolledFile::close);
  }

  private synchronized byte[] encodeContents() {
    long changeCount = changeCounter.getAsLong();
    long startNanos = System.nanoTime();
    if (changeCount != encodedChangeCount
        && (isClosing
            || encodedChangeCount < requiredChangeCount.get()
            || startNanos - nextEncodingNanos >= 0)) {
      ByteWriter writer = new ByteWriter().writeByte(FORMAT);
      table.encodeRecords(bytes -> writer.writeBytes(bytes).writeUnsigned(computeChecksum(bytes)));
      contents = writer.toByteArray();
      encodedChangeCount = changeCount;
      fitsCopy = contents.length <= SMALL_FILE_BYTES;
      long chargedNanos = fitsCopy ? 0 : System.nanoTime() - startNanos;
      nextEncodingNanos =
          startNanos + Math.max(minIntervalNanos, INTERVALS_PER_ENCODING * chargedNanos);
    }
    return contents;
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}

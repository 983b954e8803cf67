package org.trackpicture.server.storage;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.storage.FrameFormat.Contents;

/**
 * The numbered files of the state directory. {@code checkpoint-N} replaces every log file below N,
 * and {@code log-N} is created before it. Log file 0 follows no checkpoint.
 */
final class StateFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateFiles.class);
  private static final String LOG = "log";
  private static final String CHECKPOINT = "checkpoint";
  private static final Pattern FILE_NAME = Pattern.compile("([a-z]+)-([0-9]{10})");
  // Bounds the dirty pages that a concurrent fsync of the log can be queued behind.
  private static final int CHECKPOINT_SYNC_BYTES = 1024 * 1024;

  /**
   * The stored records, and the log file to which later ones are appended.
   *
   * @param lastFrames the last frame of each log file, whose sync can have failed
   */
  record Recovery(
      List<byte[]> records, FrameWriter logFile, List<FrameFormat.FrameLocation> lastFrames) {}

  private final Path directory;
  private final FileSyncer syncer;

  StateFiles(Path directory, FileSyncer syncer) {
    this.directory = directory;
    this.syncer = syncer;
  }

  /** Reads the latest checkpoint and the later log files, and truncates a torn tail. */
  Recovery recoverRecords() throws IOException, CorruptStateException {
    List<Long> checkpointNumbers = listNumbers(CHECKPOINT);
    List<Long> logFileNumbers = listNumbers(LOG);
    List<FrameFormat.FrameLocation> frames = new ArrayList<>();
    if (checkpointNumbers.isEmpty() && logFileNumbers.isEmpty()) {
      return new Recovery(new StoredRecords(frames), openLogFile(0, 0), List.of());
    }
    long firstNumber = 0;
    if (!checkpointNumbers.isEmpty()) {
      firstNumber = Collections.max(checkpointNumbers);
      Contents checkpoint = readFile(CHECKPOINT, firstNumber);
      if (!checkpoint.complete()) {
        throw new CorruptStateException(
            formatName(CHECKPOINT, firstNumber)
                + " is invalid from offset "
                + checkpoint.recordBytes());
      }
      frames.addAll(checkpoint.frames());
    }
    long lastNumber = logFileNumbers.stream().reduce(firstNumber, Math::max);
    long number = firstNumber;
    Contents logFile = readFile(LOG, number);
    frames.addAll(logFile.frames());
    List<FrameFormat.FrameLocation> lastFrames = new ArrayList<>();
    while (logFile.complete() && number < lastNumber) {
      lastFrames.add(
          new FrameFormat.FrameLocation(getFile(LOG, number), number, logFile.recordBytes(), 0));
      logFile = readFile(LOG, ++number);
      frames.addAll(logFile.frames());
    }
    // An interrupted rewrite leaves an empty log file after an incomplete one.
    for (long laterNumber = lastNumber; laterNumber > number; laterNumber--) {
      if (Files.exists(getFile(LOG, laterNumber)) && Files.size(getFile(LOG, laterNumber)) > 0) {
        throw new CorruptStateException(
            formatName(LOG, number) + " is invalid from offset " + logFile.recordBytes());
      }
      Files.deleteIfExists(getFile(LOG, laterNumber));
    }
    if (logFile.torn()) {
      LOGGER.warn(
          "truncated the torn tail of {} at offset {}",
          getFile(LOG, number),
          logFile.recordBytes());
    }
    if (!logFile.frames().isEmpty()) {
      lastFrames.add(frames.get(frames.size() - 1));
    }
    return new Recovery(
        new StoredRecords(frames), openLogFile(number, logFile.recordBytes()), lastFrames);
  }

  /**
   * Writes {@code frame} again. After a failed fsync, Linux marks its pages clean, so a later
   * process can read it although no sync would ever store it.
   */
  void rewriteFrame(FrameFormat.FrameLocation frame) throws IOException {
    FrameWriter.overwriteFrame(
        frame.file(),
        frame.fileNumber(),
        frame.offset(),
        FrameFormat.readRecords(frame).stream().map(StoredRecords::copyBytes).toList(),
        syncer);
  }

  /** Makes the first {@code length} bytes durable: after a crash they can be only in the cache. */
  FrameWriter openLogFile(long number, long length) throws IOException {
    FrameWriter logFile = new FrameWriter(getFile(LOG, number), number, length, syncer);
    try {
      logFile.syncFrames();
      DataDirectory.syncDirectory(directory);
      return logFile;
    } catch (IOException exception) {
      logFile.close();
      throw exception;
    }
  }

  /** Installs a checkpoint atomically, deletes the files that it replaces, and returns its size. */
  long writeCheckpoint(long number, List<Supplier<byte[]>> records) throws IOException {
    Path temporaryFile = directory.resolve("checkpoint.tmp");
    long length;
    try (FrameWriter writer = new FrameWriter(temporaryFile, number, 0, syncer)) {
      long syncedLength = 0;
      for (Supplier<byte[]> record : records) {
        writer.writeFrame(List.of(record.get()));
        if (writer.getLength() - syncedLength >= CHECKPOINT_SYNC_BYTES) {
          writer.syncFrames();
          syncedLength = writer.getLength();
        }
      }
      writer.writeFrame(List.of());
      writer.syncFrames();
      length = writer.getLength();
      Files.move(temporaryFile, getFile(CHECKPOINT, number), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    DataDirectory.syncDirectory(directory);
    for (String kind : List.of(CHECKPOINT, LOG)) {
      for (long oldNumber : listNumbers(kind)) {
        if (oldNumber < number) {
          Files.delete(getFile(kind, oldNumber));
        }
      }
    }
    return length;
  }

  private Contents readFile(String kind, long number) throws IOException, CorruptStateException {
    if (!Files.exists(getFile(kind, number))) {
      throw new CorruptStateException(formatName(kind, number) + " is missing");
    }
    try {
      return FrameFormat.readFile(getFile(kind, number), number);
    } catch (AccessDeniedException exception) {
      // The file is intact, so the administrator must correct its permissions and lose nothing.
      throw exception;
    } catch (IOException exception) {
      throw new CorruptStateException(
          formatName(kind, number) + " cannot be read: " + ErrorMessages.describeError(exception));
    }
  }

  private List<Long> listNumbers(String kind) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> FILE_NAME.matcher(file.getFileName().toString()))
          .filter(name -> name.matches() && name.group(1).equals(kind))
          .map(name -> Long.valueOf(name.group(2)))
          .toList();
    }
  }

  private Path getFile(String kind, long number) {
    return directory.resolve(formatName(kind, number));
  }

  private static String formatName(String kind, long number) {
    return String.format(Locale.ROOT, "%s-%010d", kind, number);
  }
}

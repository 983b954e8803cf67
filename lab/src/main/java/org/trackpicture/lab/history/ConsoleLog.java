package org.trackpicture.lab.history;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The time at which one console showed each update, in about 3 bytes per update. A record is a
 * variable-length integer with a 2-bit type, and a version unless the type implies it. Not
 * thread-safe.
 */
public final class ConsoleLog {
  private static final int TYPE_BITS = 2;
  private static final int TIME = 0;
  private static final int STEP = 1;
  private static final int UPDATE = 2;
  private static final int REMOVAL = 3;
  private static final int CHUNK_BYTES = 1 << 15;

  /** Receives a log's contents in order. */
  public interface Visitor {
    void onUpdate(int trackIndex, long version, int shownMillis);

    /** The track left the console's picture, at {@code version} or at an unknown version (0). */
    void onRemoval(int trackIndex, long version, int shownMillis);
  }

  private final Consumer<ByteWriter> chunkSink;
  private ByteWriter chunk = new ByteWriter();
  private int lastMillis = Integer.MIN_VALUE;

  ConsoleLog(Consumer<ByteWriter> chunkSink) {
    this.chunkSink = chunkSink;
  }

  /** {@code lastVersion} is that of the track's previous update or removal in this log, or 0. */
  public void addUpdate(int trackIndex, long lastVersion, long version, int nowMillis) {
    if (version == lastVersion + 1) {
      writeType(STEP, trackIndex, nowMillis);
    } else {
      writeType(UPDATE, trackIndex, nowMillis).writeUnsigned(version);
    }
  }

  public void addRemoval(int trackIndex, long version, int nowMillis) {
    writeType(REMOVAL, trackIndex, nowMillis).writeUnsigned(version);
  }

  public void flushLog() {
    chunkSink.accept(chunk);
    chunk = new ByteWriter();
  }

  private ByteWriter writeType(int type, int trackIndex, int nowMillis) {
    if (chunk.getLength() >= CHUNK_BYTES) {
      flushLog();
    }
    if (nowMillis != lastMillis) {
      lastMillis = nowMillis;
      chunk.writeUnsigned(TIME).writeSigned(nowMillis);
    }
    return chunk.writeUnsigned(((long) trackIndex << TYPE_BITS) | type);
  }

  /** {@code mergedIndexes} maps the log's track indexes to those that {@code visitor} receives. */
  static void replayLog(Path file, int[] mergedIndexes, Visitor visitor) {
    long[] versions = new long[mergedIndexes.length];
    int[] nowMillis = {0};
    HistoryFiles.readRecords(
        file,
        reader -> {
          long prefix = reader.readUnsigned();
          int type = (int) (prefix & ((1 << TYPE_BITS) - 1));
          if (type == TIME) {
            nowMillis[0] = (int) reader.readSigned();
            return;
          }
          int trackIndex = (int) (prefix >>> TYPE_BITS);
          long statedVersion = type == STEP ? 0 : reader.readUnsigned();
          if (trackIndex >= versions.length) {
            return;
          }
          long version = type == STEP ? versions[trackIndex] + 1 : statedVersion;
          if (version != 0) {
            versions[trackIndex] = version;
          }
          if (type == REMOVAL) {
            visitor.onRemoval(mergedIndexes[trackIndex], version, nowMillis[0]);
          } else {
            visitor.onUpdate(mergedIndexes[trackIndex], version, nowMillis[0]);
          }
        });
  }
}

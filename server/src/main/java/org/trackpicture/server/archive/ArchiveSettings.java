package org.trackpicture.server.archive;

import java.util.concurrent.TimeUnit;
import org.trackpicture.server.config.TomlTable;

/**
 * The limits of a post's track history.
 *
 * @param retentionMillis the recorded time to keep; 0 turns recording off
 * @param maxBytes the disk budget
 * @param reservedBytes the free space that the archive leaves to the log, by deleting its own files
 */
public record ArchiveSettings(long retentionMillis, long maxBytes, long reservedBytes) {
  private static final int DEFAULT_HOURS = 24;
  private static final int MAX_HOURS = 24 * 366;
  private static final int DEFAULT_MEBIBYTES = 8 * 1024;
  private static final int MIN_MEBIBYTES = 64;
  private static final long RESERVED_BYTES = 2L << 30;

  public static ArchiveSettings readFrom(TomlTable table) {
    long mebibytes =
        table.getInt("history_max_mib", MIN_MEBIBYTES, Integer.MAX_VALUE, DEFAULT_MEBIBYTES);
    return new ArchiveSettings(
        TimeUnit.HOURS.toMillis(table.getInt("history_hours", 0, MAX_HOURS, DEFAULT_HOURS)),
        mebibytes << 20,
        RESERVED_BYTES);
  }
}

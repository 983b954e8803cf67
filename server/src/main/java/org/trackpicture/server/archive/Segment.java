package org.trackpicture.server.archive;

import java.nio.file.Path;

/**
 * The readable part of one file. Its first chunk is the whole picture, so it needs no other file.
 * The next segment starts at exactly its end, unless recording was interrupted.
 */
record Segment(Path file, Period period, long byteCount) {
  /** A build that does not know this suffix ignores the file, and so reports a gap. */
  static final String PARTIAL_SUFFIX = "-partial";

  /** Returns whether the post withheld a shard, so that an absent track need not have ended. */
  boolean isPartial() {
    return file.toString().endsWith(PARTIAL_SUFFIX);
  }

  long getDurationMillis() {
    return period.untilMillis() - period.sinceMillis();
  }
}

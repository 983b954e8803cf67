package org.trackpicture.server.archive;

import java.nio.file.Path;

/**
 * The readable part of one file. Its first chunk is the whole picture, so it needs no other file.
 * The next segment starts at exactly its end, unless recording was interrupted.
 */
record Segment(Path file, Period period, long byteCount) {
  long getDurationMillis() {
    return period.untilMillis() - period.sinceMillis();
  }
}

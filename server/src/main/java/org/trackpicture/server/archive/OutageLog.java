package org.trackpicture.server.archive;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.server.storage.SnapshotFile;

/** The periods in which the post was cut off, so that its recorded picture was old. Thread-safe. */
public final class OutageLog {
  public static final int SAMPLE_INTERVAL_MILLIS = 500;

  private static final String FILE_NAME = "outages";

  /** A link that fails once a minute fills this in almost three days. */
  private static final int MAX_PERIOD_COUNT = 4_096;

  private final Deque<Period> periods = new ArrayDeque<>();
  private boolean isCutOff;
  private long changeCount;

  /** Reads the periods of earlier processes, and keeps the file current until it is closed. */
  public synchronized SnapshotFile openFile(Path directory) {
    Path path = directory.resolve(FILE_NAME);
    periods.addAll(
        SnapshotFile.readRecords(
            path, reader -> new Period(reader.readSigned(), reader.readSigned())));
    return new SnapshotFile(
        path,
        SAMPLE_INTERVAL_MILLIS,
        this::getChangeCount,
        consumer -> getPeriods().forEach(period -> consumer.accept(encodePeriod(period))));
  }

  /** Call it every {@link #SAMPLE_INTERVAL_MILLIS}. */
  public synchronized void addStatus(PostStatus status) {
    boolean wasCutOff = isCutOff;
    isCutOff = status.state() == PostStatus.State.CUT_OFF;
    if (!wasCutOff && !isCutOff) {
      return;
    }
    long sinceMillis = wasCutOff ? periods.removeLast().sinceMillis() : status.stateSinceMillis();
    long untilMillis =
        isCutOff ? status.clusterTimeMillis() + SAMPLE_INTERVAL_MILLIS : status.stateSinceMillis();
    periods.addLast(new Period(sinceMillis, untilMillis));
    if (periods.size() > MAX_PERIOD_COUNT) {
      periods.removeFirst();
    }
    changeCount++;
  }

  public boolean containsTime(long timeMillis) {
    return getPeriods().stream().anyMatch(period -> period.containsTime(timeMillis));
  }

  private synchronized List<Period> getPeriods() {
    return List.copyOf(periods);
  }

  private synchronized long getChangeCount() {
    return changeCount;
  }

  private static byte[] encodePeriod(Period period) {
    return new ByteWriter()
        .writeSigned(period.sinceMillis())
        .writeSigned(period.untilMillis())
        .toByteArray();
  }
}

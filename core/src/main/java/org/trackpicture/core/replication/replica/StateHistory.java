package org.trackpicture.core.replication.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

/**
 * The states that the replica replaced in the last seconds. A new subscriber holds such states, and
 * the codec can continue from them. Each step is a 16-byte record of differences, which links to
 * the track's previous record.
 */
public final class StateHistory {
  /** Covers the detection of a lost relay, the radio's lag and the transfer of its inventory. */
  public static final long RETENTION_MILLIS = 20_000;

  /** The record number of an entry without history. */
  public static final long NO_RECORD = -1;

  private static final int RECORDS_PER_PAGE = 1_024;

  /** Limits the records to 64 MiB. */
  private static final int MAX_PAGE_COUNT = 4_096;

  /** Enough for the new epochs after a takeover. They take about 5 MiB. */
  public static final int MAX_IRREGULAR_STATE_COUNT = 1 << 16;

  /** Covers the retention at a log's highest rate of entries. */
  private static final int MAX_MARK_COUNT = 2_048;

  // The shorts of a record. The link is the distance to the previous record, or 0.
  private static final int LINK_HIGH = 0;
  private static final int LINK_LOW = 1;
  private static final int TIME = 2;
  private static final int LATITUDE = 3;
  private static final int LONGITUDE = 4;
  private static final int ALTITUDE = 5;
  private static final int SPEED = 6;
  private static final int COURSE = 7;
  private static final int RECORD_LENGTH = 8;

  /** As {@code TIME}: the step has no differences, and {@code LATITUDE} indexes a whole state. */
  private static final short IRREGULAR = Short.MIN_VALUE;

  private static final class Page {
    final short[] records = new short[RECORDS_PER_PAGE * RECORD_LENGTH];
    final List<TrackState> irregularStates = new ArrayList<>();
    long lastWriteMillis;
  }

  /**
   * The moment of a shard's first change after {@code watermark}.
   *
   * @param record the number of the first record since
   * @param lastSerialNumber that of the newest entry that existed before
   */
  private record Mark(long watermark, long record, long lastSerialNumber) {}

  private final List<ArrayDeque<Mark>> marksByShard = new ArrayList<>();
  private final @Nullable Page[] pages = new Page[MAX_PAGE_COUNT];

  /** A discarded page, whose reuse keeps the history from filling the old generation. */
  private @Nullable Page sparePage;

  private long firstRecord;
  private long nextRecord;
  private int irregularStateCount;

  /** Call it before each {@link #addStep}, and after the creation of {@code entry}. */
  public void markWatermark(ShardReplica shard, ReplicaEntry entry, boolean isCreation) {
    ArrayDeque<Mark> marks = getMarks(entry.shard);
    if (marks.isEmpty() || marks.getLast().watermark != shard.watermark) {
      while (marks.size() >= MAX_MARK_COUNT
          || (!marks.isEmpty() && marks.getFirst().record < firstRecord)) {
        marks.removeFirst();
      }
      marks.addLast(
          new Mark(shard.watermark, nextRecord, shard.lastSerialNumber - (isCreation ? 1 : 0)));
    }
  }

  private ArrayDeque<Mark> getMarks(int shard) {
    while (marksByShard.size() <= shard) {
      marksByShard.add(new ArrayDeque<>());
    }
    return marksByShard.get(shard);
  }

  /**
   * Returns the live states that {@code shard} had at {@code watermark} of its log. They are wrong
   * if the history does not reach back that far, so the caller must verify them.
   */
  public List<TrackState> getLiveStatesAt(Replica replica, int shard, long watermark) {
    Mark mark =
        getMarks(shard).stream()
            .filter(other -> other.watermark >= watermark)
            .findFirst()
            .orElse(new Mark(watermark, nextRecord, Long.MAX_VALUE));
    List<TrackState> states = new ArrayList<>();
    for (ReplicaEntry entry : replica.getShard(shard).getEntries()) {
      TrackState state = entry.getState();
      for (long record = entry.lastHistoryRecord;
          record >= Math.max(firstRecord, mark.record);
          record = getLinked(record)) {
        state = getPreviousState(state, record);
      }
      if (entry.serialNumber <= mark.lastSerialNumber && !state.dropped()) {
        states.add(state);
      }
    }
    return states;
  }

  /** Records that {@code entry} went from {@code previous} to {@code state}. */
  public void addStep(ReplicaEntry entry, TrackState previous, TrackState state, long nowMillis) {
    if (nextRecord % RECORDS_PER_PAGE == 0 || irregularStateCount == MAX_IRREGULAR_STATE_COUNT) {
      discardOldPages(nowMillis);
    }
    if (pages[getPageIndex(nextRecord)] == null) {
      pages[getPageIndex(nextRecord)] = sparePage == null ? new Page() : sparePage;
      sparePage = null;
    }
    Page page = getPage(nextRecord);
    int offset = getOffset(nextRecord);
    if (!tryWriteDifferences(previous, state, page.records, offset)) {
      if (irregularStateCount == MAX_IRREGULAR_STATE_COUNT) {
        entry.lastHistoryRecord = NO_RECORD;
        return;
      }
      page.records[offset + TIME] = IRREGULAR;
      page.records[offset + LATITUDE] = (short) page.irregularStates.size();
      page.irregularStates.add(previous);
      irregularStateCount++;
    }
    long link = entry.lastHistoryRecord < firstRecord ? 0 : nextRecord - entry.lastHistoryRecord;
    page.records[offset + LINK_HIGH] = (short) (link >> Short.SIZE);
    page.records[offset + LINK_LOW] = (short) link;
    page.lastWriteMillis = nowMillis;
    entry.lastHistoryRecord = nextRecord++;
  }

  /** Discards the full pages that are past retention, and makes room for one more page. */
  private void discardOldPages(long nowMillis) {
    while (firstRecord + RECORDS_PER_PAGE <= nextRecord
        && (nextRecord - firstRecord == (long) MAX_PAGE_COUNT * RECORDS_PER_PAGE
            || getPage(firstRecord).lastWriteMillis < nowMillis - RETENTION_MILLIS)) {
      Page page = getPage(firstRecord);
      irregularStateCount -= page.irregularStates.size();
      page.irregularStates.clear();
      sparePage = page;
      pages[getPageIndex(firstRecord)] = null;
      firstRecord += RECORDS_PER_PAGE;
    }
  }

  private static boolean tryWriteDifferences(
      TrackState previous, TrackState state, short[] records, int offset) {
    Observation before = previous.observation();
    Observation after = state.observation();
    return state.isMoveFrom(previous)
        && tryWrite(after.time() - before.time(), records, offset + TIME)
        && tryWrite(after.latitude() - (long) before.latitude(), records, offset + LATITUDE)
        && tryWrite(after.longitude() - (long) before.longitude(), records, offset + LONGITUDE)
        && tryWrite(after.altitude() - (long) before.altitude(), records, offset + ALTITUDE)
        && tryWrite(after.speed() - (long) before.speed(), records, offset + SPEED)
        && tryWrite(after.course() - (long) before.course(), records, offset + COURSE);
  }

  private static boolean tryWrite(long difference, short[] records, int index) {
    records[index] = (short) difference;
    return difference > IRREGULAR && difference <= Short.MAX_VALUE;
  }

  /** Returns the newest state of {@code entry} that {@code isSelected} accepts, or null. */
  public @Nullable TrackState findNewestState(
      ReplicaEntry entry, Predicate<TrackState> isSelected) {
    TrackState state = entry.getState();
    for (long record = entry.lastHistoryRecord;
        !isSelected.test(state);
        record = getLinked(record)) {
      if (record < firstRecord) {
        return null;
      }
      state = getPreviousState(state, record);
    }
    return state;
  }

  private TrackState getPreviousState(TrackState state, long record) {
    TrackState irregular = findIrregularState(record);
    return irregular == null ? subtractDifferences(state, record) : irregular;
  }

  private TrackState subtractDifferences(TrackState state, long record) {
    short[] records = getPage(record).records;
    int offset = getOffset(record);
    Observation after = state.observation();
    return state.withObservation(
        state.version() - 1,
        new Observation(
            after.time() - records[offset + TIME],
            after.latitude() - records[offset + LATITUDE],
            after.longitude() - records[offset + LONGITUDE],
            after.altitude() - records[offset + ALTITUDE],
            after.speed() - records[offset + SPEED],
            after.course() - records[offset + COURSE]));
  }

  private @Nullable TrackState findIrregularState(long record) {
    Page page = getPage(record);
    int offset = getOffset(record);
    return page.records[offset + TIME] == IRREGULAR
        ? page.irregularStates.get(page.records[offset + LATITUDE])
        : null;
  }

  private long getLinked(long record) {
    short[] records = getPage(record).records;
    int offset = getOffset(record);
    int link =
        records[offset + LINK_HIGH] << Short.SIZE | Short.toUnsignedInt(records[offset + LINK_LOW]);
    return link == 0 ? NO_RECORD : record - link;
  }

  private Page getPage(long record) {
    return Objects.requireNonNull(pages[getPageIndex(record)]);
  }

  private static int getPageIndex(long record) {
    return (int) (record / RECORDS_PER_PAGE % MAX_PAGE_COUNT);
  }

  private static int getOffset(long record) {
    return (int) (record % RECORDS_PER_PAGE) * RECORD_LENGTH;
  }
}

package org.trackpicture.core.replication.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.TrackWeight;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The states that the replica replaced in the last seconds. A new subscriber holds such states, and
 * the codec can continue from them. Each step is a record of about 10 bytes: the distance to the
 * track's previous record or 0, with a flag, and then the differences of a move. Without the flag,
 * a second flag selects a number of versions and those differences, or the index of a whole state.
 * A record's number is its offset in the sequence of all pages.
 */
public final class StateHistory {
  /** Covers the detection of a lost relay, the radio's lag and the transfer of its inventory. */
  public static final long RETENTION_MILLIS = 20_000;

  /** The record number of an entry without history. */
  public static final long NO_RECORD = -1;

  private static final int PAGE_BYTES = 4_096;

  /** The longest link, number of versions and longest differences of six values. */
  private static final int MAX_RECORD_BYTES = 50;

  /** Limits the records to 64 MiB. */
  private static final int MAX_PAGE_COUNT = 16_384;

  /** More of them, as in a series of takeovers, shorten the retention. They take about 5 MiB. */
  public static final int MAX_IRREGULAR_STATE_COUNT = 1 << 16;

  /** So do more bytes of the replaced attributes that only they keep. */
  static final int MAX_REPLACED_BYTES = 8 << 20;

  /** Covers the retention at a log's highest rate of entries. */
  private static final int MAX_MARK_COUNT = 2_048;

  private static final class Page {
    final ByteWriter records = new ByteWriter();
    final List<TrackState> irregularStates = new ArrayList<>();
    int replacedByteCount;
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
  private long replacedByteCount;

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
    int moveCount = Moves.countVersions(previous, state);
    if (nextRecord % PAGE_BYTES == 0) {
      discardOldPages(nowMillis);
      pages[getPageIndex(nextRecord)] = sparePage == null ? new Page() : sparePage;
      sparePage = null;
    }
    Page page = getPage(nextRecord);
    long link = entry.lastHistoryRecord < firstRecord ? 0 : nextRecord - entry.lastHistoryRecord;
    page.records.writeUnsigned(link << 1 | (moveCount == 1 ? 1 : 0));
    if (moveCount > 1) {
      page.records.writeUnsigned((long) moveCount << 1 | 1);
    }
    if (moveCount > 0) {
      previous.observation().writeChange(state.observation(), page.records);
    } else {
      page.records.writeUnsigned((long) page.irregularStates.size() << 1);
      page.irregularStates.add(previous);
      irregularStateCount++;
      int byteCount = countReplacedBytes(previous.attributes(), state.attributes());
      page.replacedByteCount += byteCount;
      replacedByteCount += byteCount;
    }
    page.lastWriteMillis = nowMillis;
    entry.lastHistoryRecord = nextRecord;
    int length = page.records.getLength();
    nextRecord +=
        (length > PAGE_BYTES - MAX_RECORD_BYTES ? PAGE_BYTES : length) - nextRecord % PAGE_BYTES;
  }

  @SuppressWarnings("ReferenceEquality")
  private static int countReplacedBytes(Attributes previous, Attributes next) {
    return previous.facts() == next.facts() ? 0 : TrackWeight.computeCopyBytes(previous);
  }

  /** Discards the full pages that are past retention, and makes room for one more page. */
  private void discardOldPages(long nowMillis) {
    while (firstRecord + PAGE_BYTES <= nextRecord
        && (nextRecord - firstRecord == (long) MAX_PAGE_COUNT * PAGE_BYTES
            || irregularStateCount > MAX_IRREGULAR_STATE_COUNT
            || replacedByteCount > MAX_REPLACED_BYTES
            || getPage(firstRecord).lastWriteMillis < nowMillis - RETENTION_MILLIS)) {
      Page page = getPage(firstRecord);
      irregularStateCount -= page.irregularStates.size();
      replacedByteCount -= page.replacedByteCount;
      page.replacedByteCount = 0;
      page.irregularStates.clear();
      page.records.clear();
      sparePage = page;
      pages[getPageIndex(firstRecord)] = null;
      firstRecord += PAGE_BYTES;
    }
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
    ByteReader reader = createReader(record);
    if ((reader.readUnsigned() & 1) != 0) {
      return state.readMove(reader, -1);
    }
    long header = reader.readUnsigned();
    return (header & 1) != 0
        ? state.readMove(reader, (int) -(header >> 1))
        : getPage(record).irregularStates.get((int) (header >> 1));
  }

  private long getLinked(long record) {
    long link = createReader(record).readUnsigned() >> 1;
    return link == 0 ? NO_RECORD : record - link;
  }

  private ByteReader createReader(long record) {
    return getPage(record).records.createReader((int) (record % PAGE_BYTES));
  }

  private Page getPage(long record) {
    return Objects.requireNonNull(pages[getPageIndex(record)]);
  }

  private static int getPageIndex(long record) {
    return (int) (record / PAGE_BYTES % MAX_PAGE_COUNT);
  }
}

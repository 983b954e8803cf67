package org.trackpicture.core.replication.log;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.channel.AsOfTimes;

/**
 * What a source has sent of one shard to one follower.
 *
 * <ul>
 *   <li>{@code REPLICATE} to {@code SNAPSHOT}: the source lacks an entry that the follower needs.
 *   <li>{@code SNAPSHOT} to {@code REPLICATE}: the last part of the snapshot has been sent.
 * </ul>
 */
final class FollowerProgress {
  enum State {
    REPLICATE,
    SNAPSHOT
  }

  /** A follower that lacks more ranges gets a snapshot instead. */
  private static final int MAX_FETCH_COUNT = 1_024;

  private final ReplicatedLog log;
  private final int ownedEpoch;
  private final ArrayDeque<EntryStore.Range> fetches = new ArrayDeque<>();

  /** The ends of the entries after {@code sentPosition} that were sent before their commit. */
  private final ArrayDeque<LogPosition> earlyEnds = new ArrayDeque<>();

  private LogPosition sentNotice = LogPosition.NONE;
  private State state = State.REPLICATE;

  /** Every entry up to here has been sent or omitted. */
  private LogPosition sentPosition;

  /** Every entry up to here has been sent. */
  private LogPosition heldPosition;

  /** The follower's watermark once it has all that was sent, or {@link LogMessage#NO_BASE}. */
  private long baseIndex;

  private long lastClaimMillis = AsOfTimes.NEVER_MILLIS;

  FollowerProgress(ReplicatedLog log, LogMessage.Subscribe request) {
    this.log = log;
    ownedEpoch = request.ownedEpoch();
    sentPosition = request.position();
    heldPosition = sentPosition;
    baseIndex = request.baseIndex();
  }

  ReplicatedLog getLog() {
    return log;
  }

  long getBaseIndex() {
    return baseIndex;
  }

  /** A source that is behind the follower's replica has nothing to offer yet. */
  boolean isSnapshotDue() {
    return state == State.SNAPSHOT && log.isAtWatermark() && log.getPosition().index() >= baseIndex;
  }

  void onSnapshotSent(LogPosition position) {
    state = State.REPLICATE;
    sentPosition = position;
    heldPosition = position;
    baseIndex = position.index();
  }

  /** Keeps the entries that the follower has yet to be sent. */
  void retainEntries(long nowMillis) {
    log.getStore()
        .retainAfter(fetches.isEmpty() ? sentPosition : fetches.getFirst().start(), nowMillis);
  }

  void addFetch(EntryStore.Range range) {
    fetches.add(range);
    if (fetches.size() > MAX_FETCH_COUNT) {
      fetches.clear();
      state = State.SNAPSHOT;
    }
  }

  /** Writes the entries that the log has applied since the last call, and their commit. */
  void writeNewEntries(RecordOutput output, long nowMillis) {
    LogPosition startPosition = sentPosition;
    while (canContinue(sentPosition, output)) {
      LogEntry entry = findSuccessor(sentPosition);
      if (entry != null) {
        sentPosition = entry.end();
        if (takeEarlyEnd(entry.end())) {
          markHeld(entry);
        } else if (!isOmitted(entry)) {
          writeEntry(entry, output);
        }
      }
    }
    if (!sentPosition.isAfter(startPosition)) {
      return;
    }
    if (sentPosition.equals(log.getPosition()) && !log.isOwnNoticeAhead()) {
      writeClaim(output, nowMillis, 0);
    } else {
      output.writeCommit(log.getShard(), sentPosition);
    }
  }

  /** The first of two standbys sends its entries with its notice, without the second's. */
  void writeUnsavedEntries(RecordOutput output, long nowMillis) {
    LogPosition notice = log.getOwnNotice();
    if (!log.isOwnNoticeAhead()
        || !notice.isAfter(sentNotice)
        || state != State.REPLICATE
        || log.getPosition().isAfter(sentPosition)
        || !output.hasCapacity()) {
      return;
    }
    List<LogEntry> chain =
        log.getStore().findChain(LogPosition.getLater(sentNotice, sentPosition), notice);
    for (LogEntry entry : Objects.requireNonNullElse(chain, List.<LogEntry>of())) {
      if (!isOmitted(entry)) {
        output.writeEntry(log.getShard(), entry);
        earlyEnds.add(entry.end());
      }
    }
    sentNotice = notice;
    writeClaim(output, nowMillis, 0);
  }

  private boolean takeEarlyEnd(LogPosition end) {
    boolean wasSent = false;
    while (!earlyEnds.isEmpty() && !earlyEnds.getFirst().isAfter(end)) {
      wasSent = earlyEnds.removeFirst().equals(end);
    }
    return wasSent;
  }

  /** Writes the omitted entries that the follower has requested. */
  void writeFetchedEntries(RecordOutput output) {
    while (!fetches.isEmpty()) {
      LogPosition start = LogPosition.getLater(fetches.getFirst().start(), heldPosition);
      if (!fetches.getFirst().end().isAfter(start)) {
        fetches.removeFirst();
        continue;
      }
      LogEntry entry = canContinue(start, output) ? findSuccessor(start) : null;
      if (entry == null) {
        return;
      }
      fetches.addFirst(new EntryStore.Range(entry.end(), fetches.removeFirst().end()));
      if (isOmitted(entry)) {
        writeEntry(entry, output);
      }
    }
  }

  /**
   * Writes the log's position and as-of time, unless the last ones are under {@code minAgeMillis}
   * old.
   */
  void writeClaim(RecordOutput output, long nowMillis, long minAgeMillis) {
    if (nowMillis - lastClaimMillis < minAgeMillis) {
      return;
    }
    if (log.isOwnNoticeAhead() && sentNotice.equals(log.getOwnNotice())) {
      lastClaimMillis = nowMillis;
      output.writeNotice(log.getShard(), 0, sentNotice, log.getOwnNoticeAsOfMillis());
    } else if (log.getPosition().isAfter(LogPosition.NONE)) {
      lastClaimMillis = nowMillis;
      output.writeClaim(
          log.getShard(),
          log.getPosition(),
          log.getAsOfMillis(),
          log.getPosition().isAfter(sentPosition));
    }
  }

  private boolean canContinue(LogPosition position, RecordOutput output) {
    return state == State.REPLICATE && log.getPosition().isAfter(position) && output.hasCapacity();
  }

  private @Nullable LogEntry findSuccessor(LogPosition position) {
    LogEntry entry = log.getStore().findSavedSuccessor(position);
    if (entry == null) {
      state = State.SNAPSHOT;
    }
    return entry;
  }

  private boolean isOmitted(LogEntry entry) {
    return entry.isForwarded() || entry.end().epoch() == ownedEpoch;
  }

  private void writeEntry(LogEntry entry, RecordOutput output) {
    output.writeEntry(log.getShard(), entry);
    markHeld(entry);
  }

  private void markHeld(LogEntry entry) {
    if (entry.previous().equals(heldPosition)) {
      heldPosition = entry.end();
      baseIndex = Math.max(baseIndex, heldPosition.index());
    }
  }
}

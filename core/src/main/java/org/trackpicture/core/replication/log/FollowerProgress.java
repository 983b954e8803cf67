package org.trackpicture.core.replication.log;

import java.util.ArrayDeque;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.log.RecordFormat.Kind;

/**
 * What a source has sent of one shard to one follower: its notices and commits, the entries that no
 * post has forwarded, and those that the follower has fetched.
 */
final class FollowerProgress {
  /** A follower that lacks more ranges gets a snapshot instead. */
  private static final int MAX_FETCH_COUNT = 1_024;

  private final ReplicatedLog log;
  private final LogMessage.Subscribe request;
  private final ArrayDeque<EntryStore.Range> fetches = new ArrayDeque<>();
  private LogPosition sentNotice = LogPosition.NONE;
  private LogPosition snapshotPosition = LogPosition.NONE;
  private boolean needsSnapshot;

  /** Every entry up to here has been sent or omitted. */
  private LogPosition sentPosition;

  /** The follower's last known watermark, or {@link LogMessage#NO_BASE}. */
  private long baseIndex;

  /** Until then forwarded entries are sent too, which saves the round trip of a fetch. */
  private long omitsFromMillis;

  private long lastClaimMillis = AsOfTimes.NEVER_MILLIS;

  FollowerProgress(ReplicatedLog log, LogMessage.Subscribe request, long nowMillis) {
    this.log = log;
    this.request = request;
    sentPosition = request.position();
    baseIndex = request.baseIndex();
    omitsFromMillis =
        request.lacksEntries() ? nowMillis + SourceMonitor.SOURCE_TRIAL_MILLIS : nowMillis;
  }

  ReplicatedLog getLog() {
    return log;
  }

  long getBaseIndex() {
    return baseIndex;
  }

  /** A source that is behind the follower's replica has nothing to offer yet. */
  boolean isSnapshotDue() {
    if (!needsSnapshot || log.getPosition().index() < baseIndex) {
      return false;
    }
    log.finishDecoding();
    return log.isAtWatermark();
  }

  void onSnapshotSent(LogPosition position, long nowMillis) {
    omitsFromMillis = nowMillis + SourceMonitor.SOURCE_TRIAL_MILLIS;
    needsSnapshot = false;
    sentPosition = position;
    snapshotPosition = position;
    baseIndex = position.index();
  }

  /** Keeps the entries that the follower has yet to be sent. */
  void retainEntries(long nowMillis) {
    log.getStore()
        .retainAfter(fetches.isEmpty() ? sentPosition : fetches.getFirst().start(), nowMillis);
  }

  void addFetch(LogMessage.Fetch fetch) {
    if (baseIndex != LogMessage.NO_BASE) {
      baseIndex = Math.max(baseIndex, fetch.baseIndex());
    }
    // A stalled follower requests all of its gaps again, in ascending order.
    if (!fetches.isEmpty() && !fetch.range().end().isAfter(fetches.getLast().end())) {
      fetches.clear();
    }
    fetches.add(fetch.range());
    if (fetches.size() > MAX_FETCH_COUNT) {
      fetches.clear();
      needsSnapshot = true;
    }
  }

  /** Writes the entries that the log has applied since the last call, and a commit or a notice. */
  void writeNewEntries(RecordOutput output, long nowMillis) {
    LogPosition startPosition = sentPosition;
    while (canContinue(sentPosition, output)) {
      LogEntry entry = log.getStore().findSavedSuccessor(sentPosition);
      if (entry != null) {
        sentPosition = entry.end();
        if (!entry.isForwarded() || nowMillis < omitsFromMillis || isSentOverCutPath(entry)) {
          output.writeEntry(log.getShard(), entry);
        }
      } else if (baseIndex == LogMessage.NO_BASE || baseIndex >= sentPosition.index()) {
        needsSnapshot = true;
      } else {
        // Only the follower knows which forwarded entries it has. Its fetch states that.
        sentPosition = log.getPosition();
      }
    }
    boolean isCurrent = !needsSnapshot && !log.getPosition().isAfter(sentPosition);
    if (sentPosition.isAfter(startPosition)) {
      if (isCurrent && !log.isOwnNoticeAhead()) {
        writeClaim(output, nowMillis, 0);
      } else {
        output.writePosition(Kind.COMMIT, log.getShard(), sentPosition);
      }
    }
    if (isCurrent
        && log.isOwnNoticeAhead()
        && log.getOwnNotice().isAfter(sentNotice)
        && output.hasCapacity()) {
      sentNotice = log.getOwnNotice();
      writeClaim(output, nowMillis, 0);
    }
  }

  private boolean isSentOverCutPath(LogEntry entry) {
    LogPosition received = request.receivedPosition();
    return received != null
        && entry.end().isAfter(received)
        && request.cutIds().contains(log.getSenderId(entry.end().epoch()));
  }

  /** Writes the entries that the follower has requested. */
  void writeFetchedEntries(RecordOutput output) {
    while (!fetches.isEmpty()) {
      LogPosition start = LogPosition.getLater(fetches.getFirst().start(), snapshotPosition);
      if (!fetches.getFirst().end().isAfter(start)) {
        fetches.removeFirst();
        continue;
      }
      if (!canContinue(start, output)) {
        return;
      }
      LogEntry entry = log.getStore().findSavedSuccessor(start);
      if (entry == null) {
        needsSnapshot = true;
        return;
      }
      fetches.addFirst(new EntryStore.Range(entry.end(), fetches.removeFirst().end()));
      output.writeEntry(log.getShard(), entry);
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
      output.writeClaim(
          Kind.FIRST_NOTICE, log.getShard(), sentNotice, log.getOwnNoticeAsOfMillis());
    } else if (log.getPosition().isAfter(LogPosition.NONE)) {
      lastClaimMillis = nowMillis;
      Kind kind = log.getPosition().isAfter(sentPosition) ? Kind.EARLY_COMMIT : Kind.COMMIT;
      output.writeClaim(kind, log.getShard(), log.getPosition(), log.getAsOfMillis());
    }
  }

  private boolean canContinue(LogPosition position, RecordOutput output) {
    return !needsSnapshot && log.getPosition().isAfter(position) && output.hasCapacity();
  }
}

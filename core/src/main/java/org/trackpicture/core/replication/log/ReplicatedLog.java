package org.trackpicture.core.replication.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.SlotEntries;
import org.trackpicture.core.track.TrackState;

/**
 * This post's copy of one shard's log. It applies the saved entries to the replica, in order. Its
 * decoder holds the shard at exactly {@link #getPosition} after {@link #finishDecoding}, whereas
 * the replica can be ahead.
 */
final class ReplicatedLog {
  /** Further as-of times are ignored until the log has reached an earlier one. */
  private static final int MAX_CLAIM_COUNT = 64;

  /** A follower that lacks the entries of an older epoch fetches them. */
  private static final int MAX_SENDER_COUNT = 4;

  // The approximate size of a snapshot.
  private static final int SNAPSHOT_BASE_BYTES = 2_048;
  private static final int SNAPSHOT_BYTES_PER_TRACK = 20;

  /** Nothing after {@code position} was saved before the cluster time {@code asOfMillis}. */
  private record Claim(LogPosition position, long asOfMillis) {}

  private final Clock clock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final ClusterView view;
  private final Replica replica;
  private final int shard;
  private final EntryStore store = new EntryStore();
  private final ArrayDeque<Claim> claims = new ArrayDeque<>();
  private final Counters.Counter receivedStateCounter;
  private final NavigableMap<Integer, Integer> senderIdsByEpoch = new TreeMap<>();
  private LogPosition position = LogPosition.NONE;
  private long versionFloor;
  private long asOfMillis = AsOfTimes.NEVER_MILLIS;
  private LogReader reader;
  private SlotEntries slotEntries;
  private boolean hasFailed;

  /** Until it is finished, another thread can change the reader. */
  private @Nullable DecodeTask startedTask;

  // This post's last notice as the first standby, and the local time before which nothing after it
  // was saved.
  private LogPosition ownNotice = LogPosition.NONE;
  private long ownNoticeAsOfMillis = AsOfTimes.NEVER_MILLIS;
  private boolean hasSecondStandby;

  ReplicatedLog(
      Clock clock,
      Counters counters,
      ClusterSettings settings,
      ClusterView view,
      Replica replica,
      int shard) {
    this.clock = clock;
    this.counters = counters;
    this.settings = settings;
    this.view = view;
    this.replica = replica;
    this.shard = shard;
    receivedStateCounter = counters.getCounter("picture_states_received");
    reader = createEmptyReader();
    slotEntries = new SlotEntries(replica);
  }

  int getShard() {
    return shard;
  }

  ShardReplica getShardReplica() {
    return replica.getShard(shard);
  }

  /**
   * Returns the index from which a snapshot can be a difference. A holder of a log needs every
   * tombstone.
   */
  long getBaseIndex() {
    return getShardReplica().lacksRetainedTombstones()
        ? LogMessage.NO_BASE
        : getShardReplica().getWatermark();
  }

  /** Notes the post that sends the entries of the present grant to the followers. */
  void recordSender() {
    Grant grant = view.getGrant(shard);
    if (grant != null) {
      senderIdsByEpoch.put(grant.epoch(), LogForwarder.getSenderId(grant, view));
      senderIdsByEpoch.headMap(grant.epoch() - MAX_SENDER_COUNT, true).clear();
    }
  }

  /** Returns the sender of {@code epoch}, or of the last known epoch before it, or -1. */
  int getSenderId(int epoch) {
    Map.Entry<Integer, Integer> known = senderIdsByEpoch.floorEntry(epoch);
    return known == null ? -1 : known.getValue();
  }

  EntryStore getStore() {
    return store;
  }

  /** Returns the end of the applied entries, or {@link LogPosition#NONE} before a snapshot. */
  LogPosition getPosition() {
    return position;
  }

  long getVersionFloor() {
    return versionFloor;
  }

  /** Call {@link #finishDecoding} first, unless the log has no unapplied commit. */
  LogReader getReader() {
    if (startedTask != null && startedTask.getByteCount() > 0) {
      throw new IllegalStateException("the reader of shard " + shard + " has a started task");
    }
    return reader;
  }

  /** Returns whether the log has a position, and no other source has taken the replica past it. */
  boolean isAtWatermark() {
    return position.isAfter(LogPosition.NONE)
        && getShardReplica().getWatermark() == position.index();
  }

  /** Returns the local time before which nothing after the position was saved. */
  long getAsOfMillis() {
    ShardReplica held = getShardReplica();
    return held.getPublishingEpoch() > 0
        ? held.getAsOfMillis()
        : Math.min(asOfMillis, held.getAsOfMillis());
  }

  void discardOldEntries(long nowMillis) {
    ShardReplica held = getShardReplica();
    int liveTrackCount = held.getEntries().size() - held.getTombstoneCount();
    store.retainAfter(position, nowMillis);
    store.discardOldEntries(
        SNAPSHOT_BASE_BYTES + (long) SNAPSHOT_BYTES_PER_TRACK * liveTrackCount, nowMillis);
  }

  /** Advances the as-of time to {@code clusterMillis} once the log has reached {@code saved}. */
  void addClaim(LogPosition saved, long clusterMillis) {
    if (claims.size() < MAX_CLAIM_COUNT) {
      claims.add(new Claim(saved, clusterMillis));
    }
  }

  private LogReader createEmptyReader() {
    return new LogReader(settings.precision(), List.of());
  }

  void setOwnNotice(LogPosition notice, boolean hasSecondStandby) {
    ownNotice = notice;
    this.hasSecondStandby = hasSecondStandby;
  }

  LogPosition getOwnNotice() {
    return ownNotice;
  }

  long getOwnNoticeAsOfMillis() {
    return ownNoticeAsOfMillis;
  }

  /** Returns whether followers can compute a later commit than this post from its notice. */
  boolean isOwnNoticeAhead() {
    return hasSecondStandby && ownNotice.isAfter(position);
  }

  /** Records that no later epoch saved anything before the local time {@code untilMillis}. */
  void confirmOwnNotice(long untilMillis) {
    ownNoticeAsOfMillis = untilMillis;
    if (!ownNotice.isAfter(position)) {
      replica.advanceAsOf(shard, untilMillis, untilMillis);
    } else if (untilMillis > getAsOfMillis()) {
      addClaim(ownNotice, untilMillis + AsOfTimes.getClusterOffsetMillis(view, clock));
    }
  }

  /** Continues from the saved {@code newPosition}, to which the caller brings the replica. */
  void resetLog(LogPosition newPosition, long newVersionFloor, LogReader newReader) {
    store.markSaved(newPosition);
    position = newPosition;
    versionFloor = newVersionFloor;
    reader = newReader;
    startedTask = null;
    slotEntries = new SlotEntries(replica);
  }

  boolean hasUnappliedCommit() {
    return store.getCommit().isAfter(position);
  }

  boolean hasClaim() {
    return !claims.isEmpty();
  }

  /**
   * Returns whether this post is a member that does not publish. If it takes a stream, it applies
   * no entries, because each track that it got from them would restart its subscription.
   */
  boolean isFedByLocalMember() {
    Grant grant = view.getGrant(shard);
    return grant != null
        && grant.getMemberIds().contains(view.getLocalPostId())
        && grant.standby().postId() != view.getLocalPostId()
        && getShardReplica().getPublishingEpoch() == 0;
  }

  /** Applies all saved entries that continue the log. */
  void applySavedEntries() {
    startDecoding(Long.MAX_VALUE, false);
    finishDecoding();
  }

  /**
   * Returns a task for about {@code maxByteCount} of the saved entries that continue the log.
   * {@link #finishDecoding} applies them.
   */
  DecodeTask startDecoding(long maxByteCount, boolean compacts) {
    finishDecoding();
    List<LogEntry> entries = new ArrayList<>();
    LogPosition end = position;
    long byteCount = 0;
    while (store.getCommit().isAfter(end) && byteCount < maxByteCount) {
      LogEntry entry = store.findSavedSuccessor(end);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      end = entry.end();
      byteCount += entry.getByteCount();
    }
    startedTask = new DecodeTask(reader, entries, compacts);
    return startedTask;
  }

  /** Applies the entries of the started task, if there is one. */
  void finishDecoding() {
    DecodeTask task = startedTask;
    if (task == null) {
      return;
    }
    startedTask = null;
    task.join();
    for (DecodeTask.DecodedEntry decoded : task.getDecodedEntries()) {
      applyEntry(decoded.entry(), decoded.slots(), decoded.states());
    }
    String failureCounterName = task.getFailureCounterName();
    if (failureCounterName != null) {
      discardState(failureCounterName);
    }
    while (!claims.isEmpty() && !claims.getFirst().position().isAfter(position)) {
      asOfMillis =
          Math.max(
              getAsOfMillis(),
              AsOfTimes.toLocalMillis(claims.removeFirst().asOfMillis(), view, clock));
      replica.advanceAsOf(shard, asOfMillis, asOfMillis);
    }
  }

  private void applyEntry(LogEntry entry, IntArrayList slots, List<TrackState> states) {
    position = entry.end();
    versionFloor = entry.versionFloor();
    receivedStateCounter.add(states.size());
    slotEntries.prefetchEntries(slots);
    for (int index = 0; index < states.size(); index++) {
      TrackState state = states.get(index);
      replica.applyState(
          shard, slotEntries.bindSlot(slots.getInt(index), state), state, position.index());
    }
    replica.advancePosition(shard, position.index(), versionFloor);
    if (entry.digest() != LogEntry.NO_DIGEST) {
      counters.incrementCounter("picture_digests_compared");
      slotEntries = new SlotEntries(replica);
    }
  }

  /** Returns whether the log has lost its position since the last call. */
  boolean takeFailure() {
    boolean hadFailed = hasFailed;
    hasFailed = false;
    return hadFailed;
  }

  /** The decoder would return wrong states from here on, so the log needs a snapshot. */
  private void discardState(String counterName) {
    counters.incrementCounter(counterName);
    hasFailed = true;
    asOfMillis = AsOfTimes.NEVER_MILLIS;
    resetLog(LogPosition.NONE, 0, createEmptyReader());
  }
}

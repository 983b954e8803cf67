package org.trackpicture.core.replication.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardPosition;

/**
 * Decides which positions a stream can announce, for all tracks or for the watched ones. It takes
 * snapshots of the source's positions, and a snapshot is announced once every such change from
 * before it has been sent.
 */
final class PositionAnnouncer {
  /** A shard whose replica is further behind is left out of the stream's as-of time. */
  private static final long MAX_CURRENT_LAG_MILLIS = 2_500;

  private static final int MAX_SNAPSHOT_COUNT = 128;

  /** Watermarks are announced rarely, because those of all shards take about 300 bytes. */
  private static final long ROUND_INTERVAL_MILLIS = 5_000;

  /** For a fast link, and for a restarted subscriber, which waits for watermarks. */
  private static final long SHORT_ROUND_INTERVAL_MILLIS = 500;

  private record Item(Subscription subscription, ShardPosition position) {}

  private record Snapshot(long takenMillis, List<Item> items) {}

  /** What the subscriber was last told about a shard. */
  private record Announcement(
      ShardPosition position, boolean isCurrent, boolean hasOmittedTombstones) {}

  private final StreamContext context;
  private final ClusterView view;
  private final Map<Integer, Subscription> subscriptions;
  private final boolean isWatchedOnly;
  private final ArrayDeque<Snapshot> snapshots = new ArrayDeque<>();
  private final Map<Integer, Announcement> announcements = new HashMap<>();
  private long lastRoundMillis;
  private long asOfClusterMillis;

  PositionAnnouncer(
      StreamContext context,
      ClusterView view,
      Map<Integer, Subscription> subscriptions,
      boolean isWatchedOnly) {
    this.view = view;
    this.context = context;
    this.subscriptions = subscriptions;
    this.isWatchedOnly = isWatchedOnly;
  }

  boolean isAnnouncedCurrent(int shard) {
    Announcement announcement = announcements.get(shard);
    return announcement != null && announcement.isCurrent();
  }

  void removeShard(int shard) {
    announcements.remove(shard);
  }

  /** Starts again, because more tracks are watched than earlier snapshots covered. */
  void discardProgress() {
    snapshots.clear();
    asOfClusterMillis = 0;
  }

  /**
   * Returns the progress for the next frame.
   *
   * @param oldestUnsentMillis every change before this time has been sent; the maximum if all have
   */
  Frame.Progress takeProgress(long oldestUnsentMillis, boolean hasShortRounds, long nowMillis) {
    addSnapshot(nowMillis, oldestUnsentMillis == Long.MAX_VALUE);
    Snapshot completed = null;
    while (!snapshots.isEmpty() && snapshots.getFirst().takenMillis() < oldestUnsentMillis) {
      completed = snapshots.removeFirst();
    }
    List<Frame.Position> positions = new ArrayList<>();
    if (completed != null) {
      boolean isRound =
          nowMillis - lastRoundMillis
              >= (hasShortRounds ? SHORT_ROUND_INTERVAL_MILLIS : ROUND_INTERVAL_MILLIS);
      lastRoundMillis = isRound ? nowMillis : lastRoundMillis;
      for (Item item : completed.items()) {
        if (item.subscription().equals(subscriptions.get(item.subscription().shard))) {
          announceIfDue(item, completed.takenMillis(), isRound, positions);
        }
      }
      advanceAsOf(completed);
    }
    return new Frame.Progress(positions, asOfClusterMillis);
  }

  private void addSnapshot(long nowMillis, boolean isEverythingSent) {
    if (!isEverythingSent
        && !snapshots.isEmpty()
        && nowMillis - snapshots.getLast().takenMillis() < TimeBase.RELAY_HEARTBEAT_MILLIS) {
      return;
    }
    if (snapshots.size() == MAX_SNAPSHOT_COUNT) {
      // Keeping every second snapshot covers an unlimited time at a falling resolution.
      for (int index = 0; index < MAX_SNAPSHOT_COUNT / 2; index++) {
        snapshots.addLast(snapshots.removeFirst());
        snapshots.removeFirst();
      }
    }
    Subscription.State requiredState =
        isWatchedOnly ? Subscription.State.STREAMING : Subscription.State.CLASSIFYING;
    List<Item> items = new ArrayList<>(subscriptions.size());
    for (Subscription subscription : subscriptions.values()) {
      if (subscription.hasReached(requiredState) && !subscription.isIncomplete) {
        items.add(
            new Item(subscription, context.replica().getShard(subscription.shard).getPosition()));
      }
    }
    snapshots.addLast(new Snapshot(nowMillis, items));
  }

  private void announceIfDue(
      Item item, long takenMillis, boolean isRound, List<Frame.Position> output) {
    Subscription subscription = item.subscription();
    ShardPosition position = item.position();
    Announcement last = announcements.get(subscription.shard);
    boolean isCurrent = takenMillis - position.asOfMillis() <= MAX_CURRENT_LAG_MILLIS;
    boolean isCompared = !isWatchedOnly && takenMillis >= subscription.replacementMillis;
    if (last != null
        && isCurrent == last.isCurrent()
        && !isCompared
        && !(isRound && hasChanged(last, position))) {
      return;
    }
    long collectedIndexBound = Frame.Position.NOT_REPLACING;
    if (isCompared) {
      subscription.replacementMillis = Long.MAX_VALUE;
    }
    if (!isWatchedOnly
        && (isCompared
            || last == null
            || last.hasOmittedTombstones() != subscription.hasOmittedTombstones)) {
      collectedIndexBound =
          subscription.hasOmittedTombstones
              ? ReplicaEntry.UNBOUNDED
              : context.replica().getShard(subscription.shard).getCollectedIndexBound();
    }
    announcements.put(
        subscription.shard,
        new Announcement(position, isCurrent, subscription.hasOmittedTombstones));
    output.add(
        new Frame.Position(
            subscription.shard,
            position.watermark(),
            position.versionFloor(),
            isCurrent,
            position.asOfMillis() + AsOfTimes.getClusterOffsetMillis(view, context.clock()),
            collectedIndexBound));
  }

  private boolean hasChanged(Announcement last, ShardPosition position) {
    return (!last.isCurrent() && last.position().asOfMillis() != position.asOfMillis())
        || (!isWatchedOnly
            && (last.position().watermark() != position.watermark()
                || last.position().versionFloor() != position.versionFloor()));
  }

  /**
   * Takes the earliest as-of time of the current shards. One that {@code snapshot} lacks keeps its
   * time.
   */
  private void advanceAsOf(Snapshot snapshot) {
    long asOfMillis = snapshot.takenMillis();
    long missingCount = announcements.values().stream().filter(Announcement::isCurrent).count();
    for (Item item : snapshot.items()) {
      int shard = item.subscription().shard;
      if (isAnnouncedCurrent(shard) && item.subscription().equals(subscriptions.get(shard))) {
        asOfMillis = Math.min(asOfMillis, item.position().asOfMillis());
        missingCount--;
      }
    }
    asOfClusterMillis =
        Math.min(
            missingCount == 0 ? Long.MAX_VALUE : asOfClusterMillis,
            asOfMillis + AsOfTimes.getClusterOffsetMillis(view, context.clock()));
  }
}

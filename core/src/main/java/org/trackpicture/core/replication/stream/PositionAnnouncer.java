package org.trackpicture.core.replication.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ShardPosition;

/**
 * Decides which positions a stream can announce. It takes snapshots of the source's positions, and
 * a snapshot is announced once every change from before it has been sent.
 */
final class PositionAnnouncer {
  /** A shard whose replica is further behind is left out of the stream's as-of time. */
  private static final long MAX_CURRENT_LAG_MILLIS = 2_500;

  private static final long SNAPSHOT_INTERVAL_MILLIS = 100;
  private static final int MAX_SNAPSHOT_COUNT = 128;

  /** A relay announces watermarks rarely, because those of all shards take about 300 bytes. */
  private static final long RELAYED_INTERVAL_MILLIS = 5_000;

  /** A restarted subscriber waits for a watermark, so the first ones follow each other closely. */
  private static final long RELAYED_INITIAL_INTERVAL_MILLIS = 1_000;

  private static final int INITIAL_ANNOUNCEMENT_COUNT = 4;

  private record Snapshot(
      long takenMillis, List<Subscription> subscriptions, List<ShardPosition> positions) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final Subscriptions subscriptions;
  private final ArrayDeque<Snapshot> snapshots = new ArrayDeque<>();
  private long lastInitialRoundMillis;
  private long lastFullRoundMillis;
  private long asOfClusterMillis;
  private long watchedAsOfClusterMillis;

  PositionAnnouncer(ReplicationContext context, Replica replica, Subscriptions subscriptions) {
    this.context = context;
    this.replica = replica;
    this.subscriptions = subscriptions;
  }

  long getAsOfClusterMillis() {
    return asOfClusterMillis;
  }

  long getWatchedAsOfClusterMillis() {
    return watchedAsOfClusterMillis;
  }

  /**
   * Returns the positions for the next frame and updates the as-of times.
   *
   * @param oldestUnsentMillis every change before this time has been sent; the maximum if all have
   * @param oldestUnsentWatchedMillis the same for watched tracks
   */
  List<Frame.Position> takePositions(
      boolean isRelayed, long oldestUnsentMillis, long oldestUnsentWatchedMillis) {
    long nowMillis = context.getNowMillis();
    addSnapshot(nowMillis, oldestUnsentMillis == Long.MAX_VALUE);
    Snapshot completed = null;
    while (!snapshots.isEmpty() && snapshots.getFirst().takenMillis() < oldestUnsentMillis) {
      completed = snapshots.removeFirst();
    }
    List<Frame.Position> positions = new ArrayList<>();
    if (completed != null) {
      announceSnapshot(completed, isRelayed, nowMillis, positions);
      asOfClusterMillis = getAsOfClusterMillis(completed);
    }
    for (Subscription subscription : subscriptions.getAll()) {
      if (subscription.announcedPosition == null && subscription.unsentInitialEntryCount == 0) {

        positions.add(announcePosition(subscription, subscription.initialPosition, false));
      }
    }
    Snapshot watched = null;
    for (Snapshot snapshot : snapshots) {
      watched = snapshot.takenMillis() < oldestUnsentWatchedMillis ? snapshot : watched;
    }
    watchedAsOfClusterMillis = watched == null ? asOfClusterMillis : getAsOfClusterMillis(watched);
    return positions;
  }

  private void addSnapshot(long nowMillis, boolean isEverythingSent) {
    if (!isEverythingSent
        && !snapshots.isEmpty()
        && nowMillis - snapshots.getLast().takenMillis() < SNAPSHOT_INTERVAL_MILLIS) {
      return;
    }
    if (snapshots.size() == MAX_SNAPSHOT_COUNT) {
      // Keeping every second snapshot covers an unlimited time at a falling resolution.
      for (int index = 0; index < MAX_SNAPSHOT_COUNT / 2; index++) {
        snapshots.addLast(snapshots.removeFirst());
        snapshots.removeFirst();
      }
    }
    List<Subscription> current = subscriptions.getAll();
    List<ShardPosition> positions = new ArrayList<>(current.size());
    current.forEach(
        subscription -> positions.add(replica.getShard(subscription.shard).getPosition()));
    snapshots.addLast(new Snapshot(nowMillis, current, positions));
  }

  private void announceSnapshot(
      Snapshot snapshot, boolean isRelayed, long nowMillis, List<Frame.Position> output) {
    boolean isFullRound = !isRelayed || nowMillis - lastFullRoundMillis >= RELAYED_INTERVAL_MILLIS;
    boolean isInitialRound = nowMillis - lastInitialRoundMillis >= RELAYED_INITIAL_INTERVAL_MILLIS;
    lastFullRoundMillis = isFullRound ? nowMillis : lastFullRoundMillis;
    lastInitialRoundMillis = isInitialRound ? nowMillis : lastInitialRoundMillis;
    for (int index = 0; index < snapshot.subscriptions().size(); index++) {
      Subscription subscription = snapshot.subscriptions().get(index);
      if (subscriptions.findSubscription(subscription.shard) != subscription) {
        continue;
      }
      ShardPosition position = snapshot.positions().get(index);
      ShardPosition announced = subscription.announcedPosition;
      boolean isCurrent = snapshot.takenMillis() - position.asOfMillis() <= MAX_CURRENT_LAG_MILLIS;
      boolean isDue =
          isFullRound
              || (isInitialRound && subscription.announcementCount < INITIAL_ANNOUNCEMENT_COUNT);
      if (announced == null
          || isCurrent != subscription.isAnnouncedCurrent
          || (isDue && hasChanged(announced, position, isCurrent))) {
        output.add(announcePosition(subscription, position, isCurrent));
      }
    }
  }

  private static boolean hasChanged(
      ShardPosition announced, ShardPosition position, boolean isCurrent) {
    return announced.watermark() != position.watermark()
        || announced.versionFloor() != position.versionFloor()
        || (!isCurrent && announced.asOfMillis() != position.asOfMillis());
  }

  private Frame.Position announcePosition(
      Subscription subscription, ShardPosition position, boolean isCurrent) {
    subscription.announcedPosition = position;
    subscription.isAnnouncedCurrent = isCurrent;
    subscription.announcementCount++;
    subscription.subscriberWatermark =
        Math.max(subscription.subscriberWatermark, position.watermark());
    return new Frame.Position(
        subscription.shard,
        position.watermark(),
        position.versionFloor(),
        isCurrent,
        position.asOfMillis() + context.getClusterOffsetMillis());
  }

  /** Returns the earliest as-of time in {@code snapshot} of the shards announced as current. */
  private long getAsOfClusterMillis(Snapshot snapshot) {
    long asOfMillis = snapshot.takenMillis();
    for (int index = 0; index < snapshot.subscriptions().size(); index++) {
      if (snapshot.subscriptions().get(index).isAnnouncedCurrent) {
        asOfMillis = Math.min(asOfMillis, snapshot.positions().get(index).asOfMillis());
      }
    }
    return asOfMillis + context.getClusterOffsetMillis();
  }
}

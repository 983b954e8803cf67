package org.trackpicture.core.replication.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.BatchingPolicy;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.log.RecordFormat.Kind;

/** Sends one peer the logs that it follows here, and the entries that this post forwards. */
final class FollowerSession {
  /** A notice behind a longer queue would arrive after the first standby's commit. */
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  /** A follower fetches the forwarded entries that have waited this long, so they are dropped. */
  private static final long MAX_FORWARD_WAIT_MILLIS = 2 * TimeBase.LAG_BOUND_MILLIS;

  /** Encoding this many parts takes about 5 ms. */
  private static final int MAX_SNAPSHOT_PARTS_PER_POLL = 4;

  private record WaitingForward(LogMessage.Forward message, long sinceMillis) {}

  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final ClusterView view;
  private final TaskQueue snapshotTasks;
  private final int peerId;
  private final RecordOutput output;
  private final List<FollowerProgress> progresses = new ArrayList<>();

  /** Unlike the link's queue, these can be dropped when the peer changes to a stream. */
  private final ArrayDeque<WaitingForward> forwards = new ArrayDeque<>();

  /** One snapshot is sent at a time, which limits the memory at both ends. */
  private @Nullable OutgoingSnapshot snapshot;

  /** The copy from which the background is building the next {@code snapshot}. */
  private OutgoingSnapshot.@Nullable Source snapshotSource;

  private long nextSendMillis;
  private boolean isSnapshotFirst;

  FollowerSession(
      Clock clock,
      Counters counters,
      ClusterSettings settings,
      Links links,
      ClusterView view,
      Background background,
      int peerId) {
    this.counters = counters;
    this.settings = settings;
    this.links = links;
    this.view = view;
    snapshotTasks = new TaskQueue(background);
    this.peerId = peerId;
    output = new RecordOutput(clock, counters, settings, links, view, peerId);
  }

  int getPeerId() {
    return peerId;
  }

  void addSubscription(ReplicatedLog log, LogMessage.Subscribe request, long nowMillis) {
    removeSubscription(log.getShard());
    progresses.add(new FollowerProgress(log, request, nowMillis));
  }

  void removeSubscription(int shard) {
    findProgress(shard).ifPresent(progresses::remove);
    if (snapshotSource != null && snapshotSource.shard() == shard) {
      snapshotSource = null;
    }
    if (snapshot != null && snapshot.getHeader().shard() == shard) {
      snapshot = null;
    }
  }

  Optional<FollowerProgress> findProgress(int shard) {
    return progresses.stream()
        .filter(progress -> progress.getLog().getShard() == shard)
        .findFirst();
  }

  void retainEntries(long nowMillis) {
    progresses.forEach(progress -> progress.retainEntries(nowMillis));
  }

  void forwardEntries(LogMessage.Forward message, long nowMillis) {
    forwards.add(new WaitingForward(message, nowMillis));
    writeForwards(nowMillis);
    if (output.getByteCount() >= Network.MAX_DATAGRAM_BYTES / 2) {
      output.flushRecords();
    }
  }

  /**
   * Returns whether the peer is heard, and an entry from before {@code limitMillis} still waits.
   */
  boolean hasBacklog(long limitMillis) {
    return !forwards.isEmpty()
        && forwards.getFirst().sinceMillis() < limitMillis
        && !links.isSilent(peerId);
  }

  private void writeForwards(long nowMillis) {
    while (!forwards.isEmpty()) {
      if (nowMillis - forwards.getFirst().sinceMillis() > MAX_FORWARD_WAIT_MILLIS
          || view.hasRadioEnd(peerId)
          || view.takesStreams(peerId)) {
        counters.incrementCounter("picture_forwards_dropped");
        forwards.removeFirst();
      } else if (output.hasCapacity()) {
        LogMessage.Forward message = forwards.removeFirst().message();
        message.entries().forEach(entry -> output.writeEntry(message.shard(), entry));
        if (message.commit().isAfter(LogPosition.NONE)) {
          output.writePosition(Kind.COMMIT, message.shard(), message.commit());
        }
      } else {
        return;
      }
    }
  }

  /** Sends a position without a subscription, unless a long queue would make it obsolete. */
  void forwardPosition(Kind kind, int shard, LogPosition position) {
    if (links.getQueuedBytes(peerId, Channel.PICTURE) <= MAX_QUEUED_BYTES) {
      output.writePosition(kind, shard, position);
    }
  }

  void sendDueMessages(long nowMillis, int sessionCount) {
    // On a full link, the entries would otherwise take all capacity, and a snapshot would never
    // end.
    isSnapshotFirst = !isSnapshotFirst;
    if (isSnapshotFirst && !forwards.isEmpty()) {
      continueSnapshot(nowMillis);
    }
    if (nowMillis >= nextSendMillis) {
      sendRecords(nowMillis, sessionCount);
    }
    continueSnapshot(nowMillis);
  }

  private void sendRecords(long nowMillis, int sessionCount) {
    for (FollowerProgress progress : progresses) {
      progress.writeNewEntries(output, nowMillis);
    }
    for (FollowerProgress progress : progresses) {
      progress.writeFetchedEntries(output);
    }
    writeForwards(nowMillis);
    boolean hasRecords = output.getByteCount() > 0;
    boolean hasCapacity = output.hasCapacity();
    // Without claims, a follower on a full link could not measure the rate of the logs.
    if (hasCapacity || hasRecords) {
      boolean isRadioLink = view.hasRadioEnd(peerId);
      long idleMillis = BatchingPolicy.getIdleIntervalMillis(isRadioLink);
      for (FollowerProgress progress : progresses) {
        // Shortly before it is due, a claim shares a message with other records.
        progress.writeClaim(
            output, nowMillis, output.getByteCount() > 0 ? idleMillis / 2 : idleMillis);
      }
      if (hasRecords && hasCapacity) {
        nextSendMillis =
            nowMillis
                + (isRadioLink
                    ? BatchingPolicy.getRadioIntervalMillis(false)
                    : BatchingPolicy.getFastIntervalMillis(
                        links.getRoundTripMillis(peerId),
                        BatchingPolicy.scaleReceiverCount(
                            sessionCount, view.getLinkKbps(view.getLocalPostId()))));
      }
    }
    if (hasRecords && !hasCapacity) {
      // On a full link, each shard is first in turn.
      Collections.rotate(progresses, -1);
    }
    output.flushRecords();
  }

  @SuppressWarnings("ReferenceEquality")
  private void startSnapshot(FollowerProgress progress) {
    OutgoingSnapshot.Source source =
        OutgoingSnapshot.Source.copyLog(progress.getLog(), progress.getBaseIndex());
    snapshotSource = source;
    snapshotTasks.addTask(
        () -> new OutgoingSnapshot(settings.precision(), source),
        built -> {
          if (snapshotSource == source) {
            snapshotSource = null;
            snapshot = built;
          }
        });
  }

  private void continueSnapshot(long nowMillis) {
    for (int index = 0;
        snapshot == null && snapshotTasks.isIdle() && index < progresses.size();
        index++) {
      FollowerProgress progress = progresses.get(index);
      if (progress.isSnapshotDue() && output.hasCapacity()) {
        startSnapshot(progress);
      }
    }
    if (snapshot == null) {
      return;
    }
    for (int count = 0;
        count < MAX_SNAPSHOT_PARTS_PER_POLL && !snapshot.isComplete() && output.hasCapacity();
        count++) {
      links.sendMessage(peerId, snapshot.takePart());
    }
    if (snapshot.isComplete()) {
      findProgress(snapshot.getHeader().shard())
          .orElseThrow()
          .onSnapshotSent(snapshot.getHeader().position(), nowMillis);
      snapshot = null;
    }
  }
}

package org.trackpicture.core.replication.stream;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * Both ends of this post's compacted streams. Such a stream has one subscriber, for which it skips
 * versions and orders tracks by priority when the link does not keep up.
 */
public final class CompactedStreams {
  private final ClusterSettings settings;
  private final Replica replica;
  private final Publisher publisher;
  private final Subscriber subscriber;
  private final Mirrors mirrors;
  private final BurstDetector bursts;

  public CompactedStreams(ClusterSettings settings, StreamFactory factory, Replica replica) {
    this.settings = settings;
    this.replica = replica;
    publisher = factory.createPublisher();
    subscriber = factory.createSubscriber();
    mirrors = factory.createMirrors(publisher::resumeStream);
    bursts = new BurstDetector(settings.precision());
  }

  public static boolean isFrame(byte[] message) {
    return FrameFormat.isFrame(message);
  }

  /** Processes a frame or a {@link StreamMessage}. */
  public void onMessage(int peerId, byte[] bytes) {
    StreamMessage message =
        isFrame(bytes) ? null : StreamMessage.readMessage(bytes, settings.getShardCount());
    if (message instanceof StreamMessage.Request request) {
      publisher.onRequest(peerId, request);
    } else if (message instanceof MirrorMessage mirrored) {
      mirrors.onMessage(peerId, mirrored);
    } else if (message instanceof HandshakeMessage.Resume resume) {
      mirrors.onResume(peerId, resume);
    } else if (message instanceof HandshakeMessage.Started started) {
      subscriber.onStarted(peerId, started);
    } else if (message instanceof HandshakeMessage.MirrorStatus status) {
      subscriber.onMirrorStatus(peerId, status);
    } else {
      subscriber.onMessage(peerId, bytes);
    }
  }

  /** See {@link Replica.Observer#onChanged}. */
  public void onChanged(
      ReplicaEntry entry, TrackState state, @Nullable TrackState previous, long nowMillis) {
    replica.getHistory().markWatermark(replica.getShard(entry.shard), entry, previous == null);
    if (previous != null) {
      replica.getHistory().addStep(entry, previous, state, nowMillis);
    }
    entry.isInBurst = bursts.countChange(state, previous);
    if (!state.dropped() && (previous == null || previous.dropped())) {
      subscriber.onTrackCreated(entry.shard);
    }
    publisher.onChanged(entry, state, previous, nowMillis);
  }

  public void onTombstonesSkipped(int shard) {
    publisher.onTombstonesSkipped(shard);
  }

  public void onSessionReset(int peerId) {
    publisher.onSessionReset(peerId);
    subscriber.onSessionReset(peerId);
  }

  /**
   * Follows changes of grants and reachability. Without {@code subscribes}, this post only serves.
   */
  public void updateSubscriptions(boolean subscribes, long nowMillis) {

    mirrors.runDueTasks(nowMillis);
    publisher.removeRetiredPeers();
    subscriber.runDueTasks(subscribes, nowMillis);
  }

  public void sendDueFrames(long nowMillis) {
    publisher.runDueTasks(nowMillis);
  }

  public void setWatchedFilters(List<TrackFilter> filters) {
    subscriber.setWatchedFilters(filters);
  }

  public int getRelayId() {
    return subscriber.getRelaySelector().getRelayId();
  }

  public int predictRelayId() {
    return subscriber.getRelaySelector().predictRelayId();
  }

  public int getBackupId() {
    return subscriber.getRelaySelector().getBackupId();
  }
}

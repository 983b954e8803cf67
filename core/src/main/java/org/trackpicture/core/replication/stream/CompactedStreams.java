package org.trackpicture.core.replication.stream;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.Previews;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * Both ends of this post's compacted streams. Such a stream has one subscriber, for which it skips
 * versions and orders tracks by priority when the link does not keep up.
 */
public final class CompactedStreams implements Previews.Listener {
  private final ClusterSettings settings;
  private final Replica replica;
  private final Publisher publisher;
  private final Subscriber subscriber;
  private final Mirrors mirrors;
  private final BurstDetector bursts;

  public CompactedStreams(
      Clock clock,
      RandomGenerator random,
      Counters counters,
      ClusterSettings settings,
      Links links,
      ClusterView view,
      SourceMonitor sourceMonitor,
      Replica replica,
      Previews previews) {
    this.settings = settings;
    this.replica = replica;
    publisher = new Publisher(clock, counters, settings, links, view, replica, previews);
    subscriber =
        new Subscriber(clock, random, counters, settings, links, view, sourceMonitor, replica);
    mirrors =
        new Mirrors(clock, counters, settings, replica, links, view, sourceMonitor, publisher);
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
    } else if (message instanceof HandshakeMessage.Closed closed) {
      subscriber.onClosed(peerId, closed.epoch());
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

  public boolean takesPreviews() {
    return publisher.getStreams().stream().anyMatch(OutboundStream::takesPreviews);
  }

  @Override
  public void onPreview(ReplicaEntry entry, TrackState state, long nowMillis) {
    for (OutboundStream stream : publisher.getStreams()) {
      stream.onPreview(entry, state, nowMillis);
    }
  }

  @Override
  public void onPreviewsDiscarded(int shard, long sinceMillis) {
    publisher
        .getStreams()
        .forEach(stream -> stream.releases.onPreviewsDiscarded(shard, sinceMillis));
  }

  public void onTombstonesSkipped(int shard) {
    publisher.onTombstonesSkipped(shard);
  }

  public void onSessionReset(int peerId) {
    publisher.onSessionReset(peerId);
    mirrors.onSessionReset(peerId);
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
    mirrors.sendDueParts(nowMillis);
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

  public List<Integer> getBackupIds() {
    return subscriber.getRelaySelector().getBackupIds();
  }
}

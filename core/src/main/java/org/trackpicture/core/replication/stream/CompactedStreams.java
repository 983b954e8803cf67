package org.trackpicture.core.replication.stream;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.Previews;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * Both ends of this post's compacted streams. Such a stream has one subscriber, for which it skips
 * versions and orders tracks by priority when the link does not keep up.
 */
public final class CompactedStreams implements Previews.Listener {
  private final StreamContext context;
  private final ClusterView view;
  private final Publisher publisher;
  private final Subscriber subscriber;
  private final Mirrors mirrors;
  private final BurstDetector bursts;

  public CompactedStreams(
      StreamContext context, Links links, ClusterView view, RandomGenerator random) {
    this.view = view;
    this.context = context;
    publisher = new Publisher(context, links, view);
    subscriber = new Subscriber(context, links, view, random);
    mirrors = new Mirrors(context, links, view, publisher);
    bursts = new BurstDetector(context.settings().precision());
  }

  /** Processes a frame or a {@link StreamMessage}. */
  public void onMessage(int peerId, byte[] bytes) {
    StreamMessage message =
        FrameFormat.isFrame(bytes)
            ? null
            : StreamMessage.readMessage(bytes, context.settings().getShardCount());
    if (message instanceof HandshakeMessage.Close) {
      mirrors.keepClosedStream(publisher.closeStream(peerId));
    } else if (message instanceof StreamMessage.Request request) {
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
    StateHistory history = context.replica().getHistory();
    history.markWatermark(context.replica().getShard(entry.shard), entry, previous == null);
    if (previous != null) {
      history.addStep(entry, previous, state, nowMillis);
    }
    entry.isInBurst = bursts.countChange(state, previous);
    if (!state.dropped() && (previous == null || previous.dropped())) {
      subscriber.onTrackCreated(entry.shard);
    }
    for (int index = 0; index < publisher.streams.size(); index++) {
      publisher.streams.get(index).onChanged(entry, state, previous, nowMillis);
    }
  }

  public boolean takesPreviews() {
    return publisher.streams.stream().anyMatch(OutboundStream::takesPreviews);
  }

  @Override
  public void onPreview(ReplicaEntry entry, TrackState state, long nowMillis) {
    for (OutboundStream stream : publisher.streams) {
      stream.onPreview(entry, state, nowMillis);
    }
  }

  @Override
  public void onPreviewsDiscarded(int shard, long sinceMillis) {
    publisher.streams.forEach(stream -> stream.releases.onPreviewsDiscarded(shard, sinceMillis));
  }

  public void onTombstonesSkipped(int shard) {
    publisher.streams.forEach(stream -> stream.onTombstonesSkipped(shard));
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
    publisher.streams.removeIf(stream -> !view.getRoster().isMember(stream.getPeerId()));
    subscriber.runDueTasks(subscribes, nowMillis);
  }

  public void sendDueFrames(long nowMillis) {
    publisher.runDueTasks(nowMillis);
    mirrors.sendDueParts(nowMillis);
  }

  public void setWatchedFilters(List<TrackFilter> filters) {
    subscriber.setWatchedFilters(filters);
  }

  public RelaySelector getRelaySelector() {
    return subscriber.relaySelector;
  }
}

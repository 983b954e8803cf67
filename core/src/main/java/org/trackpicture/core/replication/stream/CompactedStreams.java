package org.trackpicture.core.replication.stream;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;

/**
 * Both ends of this post's compacted streams. Such a stream has one subscriber, for which it skips
 * versions and orders tracks by priority when the link does not keep up.
 */
public final class CompactedStreams {
  private final ReplicationContext context;
  private final Replica replica;
  private final Publisher publisher;
  private final Subscriber subscriber;
  private boolean isRadio;

  public CompactedStreams(ReplicationContext context, RandomGenerator random, Replica replica) {
    this.context = context;
    this.replica = replica;
    publisher = new Publisher(context, replica);
    subscriber = new Subscriber(context, random, replica);
  }

  public static boolean isFrame(byte[] message) {
    return FrameFormat.isFrame(message);
  }

  public void onFrame(int peerId, byte[] frame) {
    subscriber.onFrame(peerId, frame);
  }

  /** Processes a message whose {@code type} has been read from {@code reader}. */
  public void onMessage(int peerId, PictureMessage.Type type, ByteReader reader) {
    PictureMessage message = StreamMessage.readMessage(type, reader, context.getShardCount());
    if (message instanceof StreamMessage.StreamRequest request) {
      publisher.onRequest(peerId, request);
    } else if (message instanceof WatchedTracksMessage watchedTracks) {
      publisher.onWatchedTracks(peerId, watchedTracks);
    } else if (message instanceof StreamMessage.Begin begin) {
      subscriber.onBegin(peerId, begin);
    } else if (message instanceof StreamMessage.End end) {
      subscriber.onEnd(peerId, end);
    } else if (message instanceof StreamMessage.Digest digest) {
      subscriber.onDigest(peerId, digest);
    } else if (message instanceof StreamMessage.RestartCodec) {
      subscriber.onCodecRestart(peerId);
    } else if (message instanceof InventoryMessage.Seed seed) {
      subscriber.onInventorySeed(peerId, seed);

    } else {
      subscriber.onClose(peerId);
    }
  }

  /** See {@link Replica.Observer#onChanged}. */
  public void onChanged(
      ReplicaEntry entry, TrackState state, @Nullable TrackState previous, long nowMillis) {
    // A radio is nobody's relay.
    if (isRadio) {
      entry.lastHistoryRecord = StateHistory.NO_RECORD;
    } else if (previous != null) {
      replica.getHistory().addStep(entry, previous, state, nowMillis);
    }
    publisher.onChanged(entry, state, previous, nowMillis);
  }

  public void onTombstonesSkipped(int shard) {
    publisher.onTombstonesSkipped(shard);
  }

  public void onSessionReset(int peerId) {
    publisher.removePeer(peerId);
    subscriber.onSessionReset(peerId);
  }

  /**
   * Follows changes of grants and reachability. Without {@code subscribes}, this post only serves.
   */
  public void updateSubscriptions(boolean subscribes, long nowMillis) {
    ClusterView view = context.view();
    isRadio = view.isRadio(view.getLocalPostId());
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
    return subscriber.getRelayId();
  }

  public int predictRelayId() {
    return subscriber.predictRelayId();
  }
}

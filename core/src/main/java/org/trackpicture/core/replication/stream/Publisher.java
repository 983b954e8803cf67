package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.BatchingPolicy;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.Previews;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.TrackState;

/** Serves the replica to subscribers. */
final class Publisher {
  private final Clock clock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final ClusterView view;
  private final Replica replica;
  private final Previews previews;
  private final List<OutboundStream> streams = new ArrayList<>();
  private int nextStreamIndex;

  Publisher(
      Clock clock,
      Counters counters,
      ClusterSettings settings,
      Links links,
      ClusterView view,
      Replica replica,
      Previews previews) {
    this.clock = clock;
    this.counters = counters;
    this.settings = settings;
    this.links = links;
    this.view = view;
    this.replica = replica;
    this.previews = previews;
  }

  void onRequest(int peerId, StreamMessage.Request request) {
    if (request instanceof HandshakeMessage.Open open) {
      removePeer(peerId);
      streams.add(
          new OutboundStream(
              clock,
              counters,
              settings,
              links,
              view,
              replica,
              previews,
              peerId,
              new HandshakeMessage.Started(open.epoch(), 0, List.of()),
              new TrackEncoder(settings.precision(), settings.shardMap(), null)));
    } else if (request instanceof HandshakeMessage.Close) {
      removePeer(peerId);
    } else {
      streams.stream()
          .filter(stream -> stream.getPeerId() == peerId)
          .forEach(stream -> stream.onRequest(request));
    }
  }

  /** Does nothing if the subscriber has opened a new stream here while {@code resume} waited. */
  void resumeStream(Mirror mirror, HandshakeMessage.Resume resume) {
    if (!hasSubscriber(mirror.subscriberId)) {
      HandshakeMessage.Started started = mirror.createAnswer(resume);
      OutboundStream stream =
          new OutboundStream(
              clock,
              counters,
              settings,
              links,
              view,
              replica,
              previews,
              mirror.subscriberId,
              started,
              mirror.getDecoder().convertToEncoder());
      stream.restoreMirror(mirror, resume);
      streams.add(stream);
    }
  }

  List<OutboundStream> getStreams() {
    return streams;
  }

  boolean hasSubscriber(int peerId) {
    return streams.stream().anyMatch(stream -> stream.getPeerId() == peerId);
  }

  private void removePeer(int peerId) {
    streams.removeIf(stream -> stream.getPeerId() == peerId);
  }

  void onSessionReset(int peerId) {
    removePeer(peerId);
    streams.forEach(stream -> stream.onSessionReset(peerId));
  }

  void removeRetiredPeers() {
    streams.removeIf(stream -> !view.getRoster().isMember(stream.getPeerId()));
  }

  void onChanged(
      ReplicaEntry entry, TrackState state, @Nullable TrackState previous, long nowMillis) {
    for (int index = 0; index < streams.size(); index++) {
      streams.get(index).onChanged(entry, state, previous, nowMillis);
    }
  }

  void onTombstonesSkipped(int shard) {
    streams.forEach(stream -> stream.onTombstonesSkipped(shard));
  }

  void runDueTasks(long nowMillis) {
    long deadlineMillis = clock.getMonotonicMillis() + BatchingPolicy.SEND_SLICE_MILLIS;
    for (int count = 0;
        count < streams.size() && clock.getMonotonicMillis() < deadlineMillis;
        count++) {
      nextStreamIndex = (nextStreamIndex + 1) % streams.size();
      streams.get(nextStreamIndex).runDueTasks(nowMillis, streams.size());
    }
  }
}

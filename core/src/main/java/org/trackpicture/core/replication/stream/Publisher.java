package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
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
      startStream(
          peerId,
          open.epoch(),
          new RecordHistory(RecordHistory.Position.START),
          List.of(),
          new TrackEncoder(settings.precision(), settings.shardMap(), null));
      return;
    }
    OutboundStream stream = findStream(other -> other.getPeerId() == peerId);
    if (stream != null && request instanceof HandshakeMessage.Close) {
      streams.remove(stream);
      links.sendMessage(peerId, new HandshakeMessage.Closed(stream.records.epoch));
    } else if (stream != null) {
      stream.onRequest(request);
    }
  }

  private OutboundStream startStream(
      int peerId,
      long epoch,
      RecordHistory history,
      List<byte[]> lastRecords,
      TrackEncoder encoder) {
    links.sendMessage(peerId, new HandshakeMessage.Started(epoch, history.getEnd(), lastRecords));
    RecordSender records =
        new RecordSender(counters, settings, links, view, peerId, epoch, history);
    OutboundStream stream =
        new OutboundStream(
            clock, counters, settings, links, view, replica, previews, records, encoder);
    streams.add(stream);
    return stream;
  }

  /**
   * Does nothing if the subscriber has opened a new stream here while {@code resume} waited.
   *
   * @param lastRecords those of the mirror that the subscriber lacks
   */
  void resumeStream(Mirror mirror, HandshakeMessage.Resume resume, List<byte[]> lastRecords) {
    int peerId = mirror.invite.subscriberId();
    if (!hasSubscriber(peerId)) {
      TrackEncoder encoder = mirror.getDecoder().convertToEncoder();
      startStream(peerId, resume.epoch() + 1, mirror.history, lastRecords, encoder)
          .restoreMirror(mirror, resume);
    }
  }

  @Nullable OutboundStream findStream(Predicate<OutboundStream> isSelected) {
    return streams.stream().filter(isSelected).findFirst().orElse(null);
  }

  List<OutboundStream> getStreams() {
    return streams;
  }

  boolean hasSubscriber(int peerId) {
    return findStream(stream -> stream.getPeerId() == peerId) != null;
  }

  private void removePeer(int peerId) {
    streams.removeIf(stream -> stream.getPeerId() == peerId);
  }

  void onSessionReset(int peerId) {
    removePeer(peerId);
    streams.forEach(stream -> stream.records.onAttach(peerId, null));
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

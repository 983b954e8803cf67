package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.link.BatchingPolicy;
import org.trackpicture.core.link.Links;

/** Serves the replica to subscribers. */
final class Publisher {
  final List<OutboundStream> streams = new ArrayList<>();

  private final StreamContext context;
  private final ClusterView view;
  private final Links links;
  private int nextStreamIndex;

  Publisher(StreamContext context, Links links, ClusterView view) {
    this.view = view;
    this.links = links;
    this.context = context;
  }

  void onRequest(int peerId, StreamMessage.Request request) {
    if (request instanceof HandshakeMessage.Open open) {
      removePeer(peerId);
      startStream(
          peerId,
          open.epoch(),
          new RecordHistory(RecordHistory.Position.START),
          List.of(),
          new TrackEncoder(context.settings().precision(), context.settings().shardMap(), null));
      return;
    }
    OutboundStream stream = findStream(other -> other.getPeerId() == peerId);
    if (stream != null) {
      stream.onRequest(request);
    }
  }

  /** Ends the stream to {@code peerId} and returns it, or null if there is none. */
  @Nullable OutboundStream closeStream(int peerId) {
    OutboundStream stream = findStream(other -> other.getPeerId() == peerId);
    if (stream != null) {
      streams.remove(stream);
      links.sendMessage(peerId, new HandshakeMessage.Closed(stream.records.epoch));
    }
    return stream;
  }

  private OutboundStream startStream(
      int peerId,
      long epoch,
      RecordHistory history,
      List<byte[]> lastRecords,
      TrackEncoder encoder) {
    var started = new HandshakeMessage.Started(epoch, history.getEnd(), lastRecords);
    links.sendUrgentMessage(peerId, started);
    RecordSender records = new RecordSender(context, links, view, peerId, epoch, history);
    OutboundStream stream = new OutboundStream(context, links, view, records, encoder);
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

  void runDueTasks(long nowMillis) {
    long deadlineMillis = context.clock().getMonotonicMillis() + BatchingPolicy.SEND_SLICE_MILLIS;
    for (int count = 0;
        count < streams.size() && context.clock().getMonotonicMillis() < deadlineMillis;
        count++) {
      nextStreamIndex = (nextStreamIndex + 1) % streams.size();
      streams.get(nextStreamIndex).runDueTasks(nowMillis, streams.size());
    }
  }
}

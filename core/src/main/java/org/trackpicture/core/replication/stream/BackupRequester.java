package org.trackpicture.core.replication.stream;

import static org.trackpicture.core.replication.stream.HandshakeMessage.getStreamId;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.link.Links;

/**
 * A radio's end of the mirrors of its relay's stream. It names the backups to the relay, and asks
 * one of them to continue the stream.
 */
final class BackupRequester {
  private static final List<Integer> NO_BACKUPS = List.of(SourceSelector.NONE, SourceSelector.NONE);

  private final StreamContext context;
  private final ClusterView view;
  private final Links links;
  private final Set<Integer> readyIds = new HashSet<>();
  private final Set<Integer> askedIds = new HashSet<>();
  private InboundStream stream;
  private boolean isClosing;
  private List<Integer> namedIds = NO_BACKUPS;

  BackupRequester(StreamContext context, Links links, ClusterView view, InboundStream stream) {
    this.view = view;
    this.context = context;
    this.links = links;
    this.stream = stream;
  }

  InboundStream getStream() {
    return stream;
  }

  List<Integer> getNamedIds() {
    return namedIds;
  }

  /** The other backup keeps its mirror, and can continue even before the new relay invites it. */
  void onResumed(InboundStream resumed) {
    stream = resumed;
    isClosing = false;
    readyIds.remove(resumed.sourceId);
    askedIds.clear();
    namedIds = NO_BACKUPS;
  }

  /** A relay that ends the stream for a planned change keeps it as a mirror. */
  void onClosed() {
    if (isClosing) {
      readyIds.add(stream.sourceId);
    }
  }

  /** Returns whether {@code postId} has reported that it mirrors the stream. */
  boolean isMirroredAt(int postId) {
    return readyIds.contains(postId) && stream.state != InboundStream.State.FAILED;
  }

  /**
   * Runs while the stream is open. A backup continues it only if it misses the relay too. If {@code
   * isLeavingRelay}, the relay ends it first, so that the link carries no record in vain.
   */
  void runDueTasks(List<Integer> backupIds, boolean isLeavingRelay) {
    if (isLeavingRelay && !isClosing) {
      isClosing = true;
      links.sendMessage(stream.sourceId, new HandshakeMessage.Close());
    }
    if (!backupIds.equals(namedIds)) {
      namedIds = backupIds;
      readyIds.retainAll(backupIds);
      links.sendUrgentMessage(
          stream.sourceId, new HandshakeMessage.SetBackups(backupIds.get(0), backupIds.get(1)));
    }
    if (links.isOverdueEitherWay(stream.sourceId)) {
      backupIds.stream()
          .filter(postId -> readyIds.contains(postId) && !links.isSilent(postId))
          // A backup that was lost earlier is no longer monitored.
          .min(Comparator.comparing(postId -> !view.isReachable(postId)))
          .ifPresent(this::askOnce);
    } else {
      askedIds.clear();
    }
  }

  /** Ignores the relay from now on, so that {@code backupId} can continue at once. */
  void fenceRelay(int backupId) {
    if (stream.state == InboundStream.State.OPEN) {
      stream.state = InboundStream.State.FENCED;
      askedIds.clear();
    }
    askOnce(backupId);
  }

  /**
   * A relay often fails between its last records and their copies, which would cost a round trip.
   */
  private void askOnce(int backupId) {
    if (askedIds.add(backupId)) {
      long count = stream.history.getEnd().recordCount() - (isClosing ? 0 : 2);
      requestResumption(
          backupId, Objects.requireNonNullElse(stream.history.findBytesAfter(count), List.of()));
    }
  }

  private void requestResumption(int backupId, List<byte[]> lastRecords) {
    List<Long> watermarks =
        IntStream.range(0, context.replica().getShardCount())
            .mapToObj(shard -> context.replica().getShard(shard).getWatermark())
            .toList();
    links.sendUrgentMessage(
        backupId,
        new HandshakeMessage.Resume(
            stream.epoch,
            stream.state == InboundStream.State.FENCED,
            stream.history.getEnd(),
            lastRecords,
            watermarks));
  }

  void onStatus(int peerId, HandshakeMessage.MirrorStatus status) {
    if (getStreamId(status.epoch()) != getStreamId(stream.epoch)) {
      return;
    }
    if (status.end() == null) {
      onMirrorLost(peerId);
    } else if (askedIds.contains(peerId)) {
      long count = Math.min(status.end().recordCount(), stream.history.getEnd().recordCount());
      List<byte[]> missing = stream.history.findBytesAfter(count);
      if (missing == null) {
        onMirrorLost(peerId);
      } else {
        requestResumption(peerId, missing);
      }
    } else if (namedIds.contains(peerId)) {
      readyIds.add(peerId);
    }
  }

  /** Records that {@code postId} may have lost its mirror, or this post's request. */
  void onMirrorLost(int postId) {
    readyIds.remove(postId);
    askedIds.remove(postId);
  }
}

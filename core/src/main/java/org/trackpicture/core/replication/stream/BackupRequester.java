package org.trackpicture.core.replication.stream;

import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.replica.Replica;

/**
 * A radio's end of the mirror of one epoch of its relay's stream. It names the backup to the relay,
 * and asks the backup to continue the stream.
 */
final class BackupRequester {
  private enum State {
    /** The relay must be told to start a mirror. */
    MISSING,
    /** The relay sends its codec state. */
    COPYING,
    READY,
    /** The backup has been asked to continue the stream. */
    RESUMING
  }

  final InboundStream stream;

  private final Links links;
  private final Replica replica;
  private State state = State.MISSING;
  private int backupId = SourceSelector.NONE;

  BackupRequester(Links links, Replica replica, InboundStream stream) {
    this.links = links;
    this.replica = replica;
    this.stream = stream;
  }

  /** Returns whether {@code postId} has reported that it mirrors the stream. */
  boolean isMirroredAt(int postId) {
    return postId == backupId && (state == State.READY || state == State.RESUMING);
  }

  /** Runs while the stream is open. The backup continues it only if it misses the relay too. */
  void runDueTasks(int selectedId) {
    boolean isRelayOverdue = links.isOverdueEitherWay(stream.sourceId);
    if (selectedId == SourceSelector.NONE) {
      state = State.MISSING;
    } else if (selectedId != backupId || state == State.MISSING) {
      backupId = selectedId;
      state = State.COPYING;
      links.sendMessage(stream.sourceId, new HandshakeMessage.SetBackup(backupId));
    } else if (state == State.READY && isRelayOverdue) {
      // A relay often fails between sending a record and its copy, which would cost a round trip.
      List<byte[]> lastRecords =
          stream.history.findRecordsAfter(stream.history.getRecordCount() - 1);
      requestResumption(lastRecords == null ? List.of() : lastRecords);
    } else if (state == State.RESUMING && !isRelayOverdue) {
      state = State.READY;
    }
  }

  void requestResumption(List<byte[]> lastRecords) {
    state = State.RESUMING;
    List<Long> watermarks =
        IntStream.range(0, replica.getShardCount())
            .mapToObj(shard -> replica.getShard(shard).getWatermark())
            .toList();
    links.sendMessage(
        backupId,
        new HandshakeMessage.Resume(
            stream.epoch,
            stream.state == InboundStream.State.FENCED,
            stream.history.getRecordCount(),
            lastRecords,
            watermarks));
  }

  void onStatus(int peerId, HandshakeMessage.MirrorStatus status) {
    if (peerId != backupId || status.epoch() != stream.epoch) {
      return;
    }
    if (status.recordCount() == HandshakeMessage.MirrorStatus.NO_MIRROR) {
      state = State.MISSING;
    } else if (state == State.COPYING) {
      state = State.READY;
    } else if (state == State.RESUMING) {
      List<byte[]> missing = stream.history.findRecordsAfter(status.recordCount());
      if (missing == null) {
        state = State.MISSING;
      } else {
        requestResumption(missing);
      }
    }
  }

  /** Records that {@code postId} may have lost its mirror, or this post's request. */
  void onMirrorLost(int postId) {
    state = postId == backupId ? State.MISSING : state;
  }
}

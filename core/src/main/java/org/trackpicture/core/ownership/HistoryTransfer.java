package org.trackpicture.core.ownership;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.messaging.SentAs;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.ObservationHistory;

/**
 * Copies a peer's {@link ObservationHistory} to a fast post that has started, once that post has
 * seen an entry of its own. It takes one chunk per round trip, so that it cannot fill a link.
 */
final class HistoryTransfer {
  private static final int CHUNK_BYTES = 1_024 * ObservationHistory.ENTRY_BYTES;

  @SentAs(MessageType.HISTORY_QUERY)
  private record Query(boolean isFirst) implements Message {}

  /** Empty {@code entries} end the transfer. {@code isComplete} describes the sender's history. */
  @SentAs(MessageType.HISTORY_CHUNK)
  private record Chunk(byte[] entries, boolean isComplete) implements Message {}

  private record Snapshot(ByteBuffer entries, boolean isComplete) {}

  private final Messenger messenger;
  private final Membership membership;
  private final ObservationHistory history;
  private final Map<Integer, Snapshot> snapshotsByPeer = new HashMap<>();
  private final BitSet copiedPeerIds = new BitSet();
  private int sourceId = Placement.NO_POST;
  private boolean isComplete;

  HistoryTransfer(
      ClusterSettings settings,
      Messenger messenger,
      Membership membership,
      Dissemination dissemination) {
    this.messenger = messenger;
    this.membership = membership;
    history = dissemination.getObservationHistory();
    for (int shard = 0; shard < settings.getShardCount(); shard++) {
      dissemination.getTracks(shard).forEach(history::addState);
    }
    messenger.registerHandler(Query.class, this::onQuery);
    messenger.registerHandler(Chunk.class, this::onChunk);
    messenger.subscribeToSessionResets(this::onSessionReset);
  }

  void runDueTasks() {
    if (isComplete
        || history.isEmpty()
        || membership.isRadio(membership.getLocalPostId())
        || (sourceId != Placement.NO_POST && isUsableSource(sourceId))) {
      return;
    }
    int localId = membership.getLocalPostId();
    int postCount = membership.getRoster().posts().size();
    sourceId =
        membership.getPeerIds().stream()
            .filter(this::isUsableSource)
            .min(Comparator.comparingInt(peerId -> Math.floorMod(peerId - localId, postCount)))
            .orElse(Placement.NO_POST);
    if (sourceId != Placement.NO_POST) {
      messenger.sendToMember(sourceId, new Query(true));
    } else {
      isComplete = !copiedPeerIds.isEmpty();
    }
  }

  private boolean isUsableSource(int peerId) {
    return !copiedPeerIds.get(peerId)
        && membership.isReachable(peerId)
        && !membership.isRadio(peerId);
  }

  private void onQuery(int senderId, Query query) {
    Snapshot snapshot =
        query.isFirst()
            ? new Snapshot(history.copyEntries(), isComplete)
            : snapshotsByPeer.remove(senderId);
    if (snapshot == null) {
      return;
    }
    byte[] entries = new byte[Math.min(CHUNK_BYTES, snapshot.entries().remaining())];
    snapshot.entries().get(entries);
    if (entries.length > 0) {
      snapshotsByPeer.put(senderId, snapshot);
    }
    messenger.sendToMember(senderId, new Chunk(entries, snapshot.isComplete()));
  }

  private void onChunk(int senderId, Chunk chunk) {
    history.addEntries(ByteBuffer.wrap(chunk.entries()));
    if (senderId != sourceId) {
      return;
    }
    if (chunk.entries().length == 0) {
      copiedPeerIds.set(senderId);
      isComplete = chunk.isComplete();
    } else if (membership.isRadio(membership.getLocalPostId())) {
      sourceId = Placement.NO_POST;
    } else {
      messenger.sendToMember(senderId, new Query(false));
    }
  }

  private void onSessionReset(int peerId) {
    snapshotsByPeer.remove(peerId);
    if (peerId == sourceId) {
      sourceId = Placement.NO_POST;
    }
  }
}

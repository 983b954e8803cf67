package org.trackpicture.core.ownership;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.LogBatch.Operation;
import org.trackpicture.core.ownership.ShardMessages.SavedOperations;
import org.trackpicture.core.wire.ByteReader;

/**
 * Stores other pairs' saved operation ids. The picture does not carry them, so without a witness an
 * amendment that is sent again after a forced recovery would be applied twice.
 */
final class OperationWitness {
  private static final int WITNESS_COUNT = 2;

  /** Covers a brigade, and bounds the cost in a larger cluster. */
  private static final int EVICTED_ID_WITNESS_COUNT = 23;

  private final ClusterSettings settings;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final Membership membership;

  /** Logs without tracks, which bound their operations as the pair's own log does. */
  private final Map<Integer, ShardLog> logsByShard = new HashMap<>();

  OperationWitness(
      ClusterSettings settings, Messenger messenger, RecordLog recordLog, Membership membership) {
    this.settings = settings;
    this.messenger = messenger;
    this.recordLog = recordLog;
    this.membership = membership;
    messenger.registerHandler(
        MessageType.SAVED_OPERATIONS,
        SavedOperations::readFrom,
        (senderId, message) -> onSavedOperations(message));
  }

  private void onSavedOperations(SavedOperations message) {
    addOperations(message);
    recordLog.appendRecord(encodeRecord(message));
  }

  void restoreRecord(ByteReader reader) {
    addOperations(SavedOperations.readFrom(reader));
  }

  List<Supplier<byte[]>> getCheckpointRecords() {
    return logsByShard.keySet().stream()
        .map(shard -> new SavedOperations(shard, getOperations(shard)))
        .<Supplier<byte[]>>map(operations -> () -> encodeRecord(operations))
        .toList();
  }

  private static byte[] encodeRecord(SavedOperations operations) {
    return RecordLog.encodeRecord(RecordType.WITNESSED_OPERATIONS, operations::writeTo);
  }

  private void addOperations(SavedOperations message) {
    ShardLog log =
        logsByShard.computeIfAbsent(settings.checkShard(message.shard()), unused -> new ShardLog());
    message.operations().forEach(log::addOperation);
  }

  /**
   * Sends the operations of {@code batch}, which this standby has saved, to the next posts outside
   * the pair. An id that is about to leave its track's state, and so every replica, goes to all
   * fast posts. These include the pair, whose members delete their logs after a move.
   */
  void announceOperations(Grant grant, LogBatch batch, ShardLog log) {
    sendOperations(
        grant, batch.operations(), WITNESS_COUNT, peerId -> peerId != grant.owner().postId());
    if (batch.operations().isEmpty() || membership.isRadio(membership.getLocalPostId())) {
      return;
    }
    Set<String> trackIds =
        batch.operations().stream().map(Operation::trackId).collect(Collectors.toSet());
    List<Operation> evicted =
        batch.states().stream()
            .filter(state -> trackIds.contains(state.id()))
            .flatMapToLong(
                state -> state.attributes().times().operations().findNextEvictedId().stream())
            .distinct()
            .mapToObj(log::getOperation)
            .filter(Objects::nonNull)
            .toList();
    if (!evicted.isEmpty()) {
      onSavedOperations(new SavedOperations(grant.shard(), evicted));
    }
    sendOperations(grant, evicted, EVICTED_ID_WITNESS_COUNT, peerId -> !membership.isRadio(peerId));
  }

  private void sendOperations(
      Grant grant, List<Operation> operations, int witnessCount, IntPredicate isEligible) {
    if (operations.isEmpty()) {
      return;
    }
    int postCount = membership.getRoster().posts().size();
    membership.getPeerIds().stream()
        .filter(peerId -> membership.isReachable(peerId) && isEligible.test(peerId))
        .sorted(
            Comparator.comparing(membership::isRadio)
                .thenComparingInt(
                    peerId -> Math.floorMod(peerId - membership.getLocalPostId(), postCount)))
        .limit(witnessCount)
        .forEach(
            peerId ->
                messenger.sendToMember(peerId, new SavedOperations(grant.shard(), operations)));
  }

  List<Operation> getOperations(int shard) {
    ShardLog log = logsByShard.get(shard);
    return log == null ? List.of() : log.createSnapshot().operations();
  }
}

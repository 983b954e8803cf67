package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.ShardMessages.EpochMessage;
import org.trackpicture.core.ownership.ShardMessages.GrantMessage;
import org.trackpicture.core.ownership.ShardMessages.LogQuery;
import org.trackpicture.core.ownership.ShardMessages.LogSummary;
import org.trackpicture.core.ownership.ShardMessages.Notice;
import org.trackpicture.core.ownership.ShardMessages.PrepareRequest;
import org.trackpicture.core.ownership.ShardMessages.ProposalNotice;
import org.trackpicture.core.ownership.ShardMessages.ReplicaAnswer;
import org.trackpicture.core.ownership.ShardMessages.ReplicaQuery;
import org.trackpicture.core.ownership.ShardMessages.SealNotice;
import org.trackpicture.core.ownership.ShardMessages.ShardMessage;
import org.trackpicture.core.ownership.TransferMessages.CopyAcknowledgement;
import org.trackpicture.core.ownership.TransferMessages.TransferBatch;
import org.trackpicture.core.ownership.TransferMessages.TransferChunk;
import org.trackpicture.core.ownership.TransferMessages.TransferRejection;
import org.trackpicture.core.ownership.TransferMessages.TransferStart;

/** Passes each received message of a shard to this post's role in that shard. */
final class ShardMessageRouter {
  private interface ShardHandler<R, T> {
    void handleMessage(R receiver, int senderId, T message);
  }

  private final Counters counters;
  private final Messenger messenger;
  private final Consensus consensus;
  private final IntFunction<ShardMember> members;

  /** By peer and shard, the last grant that answered a stale message of the present session. */
  private final Map<Integer, Map<Integer, Integer>> sentEpochsByPeer = new HashMap<>();

  ShardMessageRouter(
      Counters counters, Messenger messenger, Consensus consensus, Ownership ownership) {
    this.counters = counters;
    this.messenger = messenger;
    this.consensus = consensus;
    members = ownership::getMember;
    IntFunction<GrantProposer> proposers = shard -> members.apply(shard).getProposer();
    IntFunction<ShardReceiver> receivers = shard -> members.apply(shard).getReceiver();
    IntFunction<ShardRecovery> recoveries = ownership::getRecovery;
    messenger.registerHandler(MessageType.APPEND, Append::readFrom, this::onAppend);
    messenger.registerHandler(
        MessageType.NOTICE, Notice::readFrom, createRoute(members, ShardMember::onNotice));
    addRoute(SealNotice.class, members, (member, senderId, seal) -> member.onStreamEnded(senderId));
    addRoute(ProposalNotice.class, proposers, GrantProposer::onProposalNotice);
    addRoute(PrepareRequest.class, proposers, GrantProposer::onPrepareRequest);
    addRoute(TransferStart.class, members, ShardMember::onTransferStart);
    addRoute(TransferChunk.class, receivers, ShardReceiver::onChunk);
    addRoute(TransferBatch.class, receivers, ShardReceiver::onBatch);
    addRoute(TransferRejection.class, members, ShardMember::onTransferRejection);
    addRoute(CopyAcknowledgement.class, members, ShardMember::onCopyAcknowledgement);
    addRoute(LogQuery.class, recoveries, ShardRecovery::onLogQuery);
    addRoute(LogSummary.class, recoveries, ShardRecovery::onSummary);
    addRoute(ReplicaQuery.class, recoveries, ShardRecovery::onReplicaQuery);
    addRoute(ReplicaAnswer.class, recoveries, ShardRecovery::onReplicaAnswer);
    messenger.subscribeToSessionResets(sentEpochsByPeer::remove);
    messenger.subscribeToSessionResets(ownership::onSessionReset);
  }

  private void onAppend(int senderId, Append append) {
    members.apply(append.shard()).onAppend(senderId, append);
    checkEpoch(senderId, append.shard(), append.epoch());
  }

  private <R, T extends Record & ShardMessage> void addRoute(
      Class<T> messageClass, IntFunction<R> receivers, ShardHandler<R, T> handler) {
    messenger.registerHandler(messageClass, createRoute(receivers, handler));
  }

  /** The returned handler passes on an {@link EpochMessage} only if it is of the newest epoch. */
  private <R, T extends ShardMessage> Messenger.Handler<T> createRoute(
      IntFunction<R> receivers, ShardHandler<R, T> handler) {
    return (senderId, message) -> {
      if (message instanceof GrantMessage withGrant) {
        consensus.learnGrant(withGrant.grant());
      }
      if (!(message instanceof EpochMessage ofEpoch)
          || checkEpoch(senderId, message.shard(), ofEpoch.epoch())) {
        handler.handleMessage(receivers.apply(message.shard()), senderId, message);
      }
    };
  }

  /** Returns whether {@code epoch} is the newest. The sender of an older one gets the grant. */
  private boolean checkEpoch(int senderId, int shard, int epoch) {
    Grant grant = members.apply(shard).getGrant();
    if (grant != null && epoch < grant.epoch()) {
      counters.incrementCounter("stale_epoch_rejections");
      Map<Integer, Integer> sentEpochs =
          sentEpochsByPeer.computeIfAbsent(senderId, id -> new HashMap<>());
      if (!Objects.equals(sentEpochs.put(shard, grant.epoch()), grant.epoch())) {
        messenger.sendToMember(senderId, Decree.fromGrant(grant));
      }
    }
    return grant != null && epoch == grant.epoch();
  }
}

package org.trackpicture.core.ownership;

import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.ShardMessages.GrantMessage;
import org.trackpicture.core.ownership.ShardMessages.LogQuery;
import org.trackpicture.core.ownership.ShardMessages.LogSummary;
import org.trackpicture.core.ownership.ShardMessages.Notice;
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
  private interface ShardHandler<T> {
    void handleMessage(int senderId, T message, ShardMember member, ShardRecovery recovery);
  }

  private final Counters counters;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final Consensus consensus;
  private final Ownership ownership;

  ShardMessageRouter(
      Counters counters,
      Messenger messenger,
      LocalPost localPost,
      Consensus consensus,
      Ownership ownership) {
    this.counters = counters;
    this.messenger = messenger;
    this.localPost = localPost;
    this.consensus = consensus;
    this.ownership = ownership;
  }

  void subscribeToGroupMessages() {
    messenger.registerHandler(
        MessageType.APPEND,
        Append::readFrom,
        (senderId, message) -> {
          ShardMember member = ownership.getMember(message.shard());
          member.onAppend(message);
          answerStaleMessage(senderId, message, member);
        });
    messenger.registerHandler(
        MessageType.NOTICE,
        Notice::readFrom,
        (senderId, message) -> ownership.getMember(message.shard()).onNotice(senderId, message));
    messenger.registerHandler(
        ProposalNotice.class,
        (senderId, message) ->
            ownership
                .getMember(message.proposal().shard())
                .getProposer()
                .onProposalNotice(message));
    messenger.registerHandler(
        SealNotice.class,
        requireEpoch((senderId, message, member, recovery) -> member.onStreamEnded(senderId)));
    messenger.subscribeToSessionResets(ownership::onSessionReset);
  }

  void subscribeToTransferMessages() {
    messenger.registerHandler(
        TransferStart.class,
        requireEpoch(
            (senderId, message, member, recovery) -> member.onTransferStart(senderId, message)));
    messenger.registerHandler(
        TransferChunk.class,
        (senderId, message) ->
            ownership.getMember(message.shard()).getReceiver().onChunk(senderId, message));
    messenger.registerHandler(
        TransferBatch.class,
        (senderId, message) ->
            ownership.getMember(message.shard()).getReceiver().onBatch(senderId, message));
    messenger.registerHandler(
        TransferRejection.class,
        (senderId, message) ->
            ownership.getMember(message.shard()).onTransferRejection(senderId, message));
    messenger.registerHandler(
        CopyAcknowledgement.class,
        (senderId, message) ->
            ownership.getMember(message.shard()).onCopyAcknowledgement(senderId, message));
  }

  void subscribeToRecoveryMessages(ReplicaResponder replicaResponder) {
    messenger.registerHandler(
        LogQuery.class,
        requireEpoch(
            (senderId, message, member, recovery) -> {
              // Before the merge, the incarnation number can be below that of an earlier run.
              if (localPost.hasMergedState()) {
                messenger.sendToMember(
                    senderId,
                    member.createSummary(consensus.getDiskIdentity().firstIncarnationNumber()));
              }
            }));
    messenger.registerHandler(
        LogSummary.class,
        requireEpoch(
            (senderId, message, member, recovery) -> recovery.onSummary(senderId, message)));
    messenger.registerHandler(
        ReplicaQuery.class,
        requireEpoch(
            (senderId, message, member, recovery) ->
                replicaResponder.answerQuery(
                    member, message, answer -> messenger.sendToMember(senderId, answer))));
    messenger.registerHandler(
        MessageType.REPLICA_ANSWER,
        ReplicaAnswer::readFrom,
        requireEpoch(
            (senderId, message, member, recovery) -> recovery.onReplicaAnswer(senderId, message)));
  }

  /** Returns a handler that passes on only messages of the newest epoch. */
  private <T extends ShardMessage> Messenger.Handler<T> requireEpoch(ShardHandler<T> handler) {
    return (senderId, message) -> {
      if (message instanceof GrantMessage withGrant) {
        consensus.learnGrant(withGrant.grant());
      }
      ShardMember member = ownership.getMember(message.shard());
      if (member.getGrant() != null && message.epoch() == member.getEpoch()) {
        handler.handleMessage(senderId, message, member, ownership.getRecovery(message.shard()));
      } else {
        answerStaleMessage(senderId, message, member);
      }
    };
  }

  private void answerStaleMessage(int senderId, ShardMessage message, ShardMember member) {
    Grant grant = member.getGrant();
    if (grant != null && message.epoch() < grant.epoch()) {
      counters.incrementCounter("stale_epoch_rejections");
      messenger.sendToMember(senderId, Decree.fromGrant(grant));
    }
  }
}

package org.trackpicture.core.ownership;

import java.util.function.Function;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.Acknowledgement;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.ShardMessages.GrantMessage;
import org.trackpicture.core.ownership.ShardMessages.GrantOnlyMessage;
import org.trackpicture.core.ownership.ShardMessages.HandoffLog;
import org.trackpicture.core.ownership.ShardMessages.Install;
import org.trackpicture.core.ownership.ShardMessages.LogSummary;
import org.trackpicture.core.ownership.ShardMessages.LogTail;
import org.trackpicture.core.ownership.ShardMessages.Notice;
import org.trackpicture.core.ownership.ShardMessages.ProposedLog;
import org.trackpicture.core.ownership.ShardMessages.ReplicaAnswer;
import org.trackpicture.core.ownership.ShardMessages.ReplicaQuery;
import org.trackpicture.core.ownership.ShardMessages.ShardMessage;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.wire.ByteReader;

/** Passes each received message of a shard to this post's role in that shard. */
final class ShardMessageRouter {
  private interface ShardHandler<T> {
    void handleMessage(int senderId, T message, ShardMember member, Succession succession);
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

  void subscribeToPairMessages(LogReplication logs) {
    messenger.registerHandler(
        MessageType.PROPOSED_LOG,
        ProposedLog::readFrom,
        (senderId, message) ->
            ownership.getMember(message.proposal().shard()).onProposedLog(message));
    messenger.registerHandler(
        MessageType.SNAPSHOT_REJECTION,
        Notice.createReader(MessageType.SNAPSHOT_REJECTION),
        (senderId, message) ->
            ownership.getMember(message.shard()).onSnapshotRejection(senderId, message.epoch()));
    messenger.registerHandler(
        MessageType.LOG_TAIL,
        LogTail::readFrom,
        (senderId, message) ->
            logs.addEntries(ownership.getMember(message.shard()).getShard(), message.entries()));
    registerHandler(
        MessageType.INSTALL,
        Install::readFrom,
        (senderId, message, member, succession) -> {
          StandbyRole standby = member.getStandbyRole();
          if (standby != null) {
            standby.onInstall(message);
          }
        });
    registerHandler(
        MessageType.APPEND,
        Append::readFrom,
        (senderId, message, member, succession) -> {
          StandbyRole standby = member.getStandbyRole();
          if (standby != null) {
            standby.onAppend(message);
          }
        });
    messenger.registerHandler(
        MessageType.ACKNOWLEDGEMENT,
        Acknowledgement::readFrom,
        (senderId, message) -> {
          OwnerRole owner = ownership.getMember(message.shard()).getOwnerRole();
          if (owner != null) {
            owner.onAcknowledgement(message);
          }
        });
    registerHandler(
        MessageType.SEAL_NOTICE,
        GrantOnlyMessage.createReader(MessageType.SEAL_NOTICE),
        (senderId, message, member, succession) -> succession.onPairBroken());
    messenger.subscribeToSessionResets(ownership::onSessionReset);
  }

  void subscribeToSuccessionMessages(ReplicaResponder replicaResponder) {
    registerHandler(
        MessageType.HANDOFF_OFFER,
        GrantOnlyMessage.createReader(MessageType.HANDOFF_OFFER),
        (senderId, message, member, succession) -> succession.getHandoff().onOffer());
    registerHandler(
        MessageType.HANDOFF_ACCEPTANCE,
        Notice.createReader(MessageType.HANDOFF_ACCEPTANCE),
        (senderId, message, member, succession) -> succession.getHandoff().onAcceptance(senderId));
    registerHandler(
        MessageType.HANDOFF_REJECTION,
        Notice.createReader(MessageType.HANDOFF_REJECTION),
        (senderId, message, member, succession) -> succession.getHandoff().onRejection());
    registerHandler(
        MessageType.HANDOFF_LOG,
        HandoffLog::readFrom,
        (senderId, message, member, succession) -> succession.getHandoff().onLog(message));
    registerHandler(
        MessageType.LOG_QUERY,
        GrantOnlyMessage.createReader(MessageType.LOG_QUERY),
        (senderId, message, member, succession) -> {
          // Before the merge, the incarnation number can be below that of an earlier run.
          if (localPost.hasMergedState()) {
            messenger.sendToMember(senderId, succession.answerLogQuery());
          }
        });
    registerHandler(
        MessageType.LOG_SUMMARY,
        LogSummary::readFrom,
        (senderId, message, member, succession) -> succession.onSummary(senderId, message));
    registerHandler(
        MessageType.REPLICA_QUERY,
        ReplicaQuery::readFrom,
        (senderId, message, member, succession) ->
            replicaResponder.answerQuery(
                member, message, answer -> messenger.sendToMember(senderId, answer)));
    registerHandler(
        MessageType.REPLICA_ANSWER,
        ReplicaAnswer::readFrom,
        (senderId, message, member, succession) -> succession.onReplicaAnswer(senderId, message));
  }

  /** Passes on only messages of the current epoch. A lower one is answered with the grant. */
  private <T extends ShardMessage> void registerHandler(
      MessageType type, Function<ByteReader, T> decoder, ShardHandler<T> handler) {
    messenger.registerHandler(
        type,
        decoder,
        (senderId, message) -> {
          if (message instanceof GrantMessage withGrant) {
            consensus.learnGrant(withGrant.grant());
          }
          ShardMember member = ownership.getMember(message.shard());
          Grant grant = member.getGrant();
          if (grant != null && message.epoch() < grant.epoch()) {
            counters.incrementCounter("stale_epoch_rejections");
            messenger.sendToMember(senderId, Decree.fromGrant(grant));
          } else if (message.epoch() == member.getEpoch()) {
            handler.handleMessage(
                senderId, message, member, ownership.getSuccession(message.shard()));
          }
        });
  }
}

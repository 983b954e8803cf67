package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.host.TimeBase;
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
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.ByteReader;

/** Routes messages, requests and timers to this post's part in each shard. */
public final class Ownership {

  /** A new cluster waits this long for absent posts before it places their shards elsewhere. */
  private static final long BOOTSTRAP_DELAY_MILLIS = 8_000;

  private interface ShardHandler<T> {
    void handleMessage(int senderId, T message, ShardMember member, Succession succession);
  }

  private final Clock clock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final Membership membership;
  private final Consensus consensus;
  private final Dissemination dissemination;
  private final Placement placement;
  private final PartnerMonitor partnerMonitor;
  private final LinkDegradation linkDegradation;
  private final OwnershipFactory factory;
  private final LostUpdateResubmitter lostUpdateResubmitter;
  private final List<ShardMember> members = new ArrayList<>();
  private final Map<Integer, Succession> successionsByShard = new TreeMap<>();
  private final Interval partnerCheckInterval = new Interval();
  private final Interval placementCheckInterval = new Interval();
  private final RoleConfirmation roleConfirmation;
  private long bootstrapDeadlineMillis;

  public Ownership(
      Clock clock,
      Counters counters,
      ClusterSettings settings,
      Messenger messenger,
      LocalPost localPost,
      Placement placement,
      PartnerMonitor partnerMonitor,
      LinkDegradation linkDegradation,
      OwnershipFactory factory,
      Membership membership,
      GrantTable grants,
      Consensus consensus,
      Dissemination dissemination,
      Consumer<Request> resubmitter) {
    this.clock = clock;
    this.counters = counters;
    this.settings = settings;
    this.messenger = messenger;
    this.localPost = localPost;
    this.membership = membership;
    this.consensus = consensus;
    this.dissemination = dissemination;
    this.placement = placement;
    this.partnerMonitor = partnerMonitor;
    this.linkDegradation = linkDegradation;
    this.factory = factory;
    lostUpdateResubmitter = factory.createLostUpdateResubmitter(resubmitter);
    for (int shard = 0; shard < settings.getShardCount(); shard++) {
      members.add(factory.createShardMember(shard));
    }
    roleConfirmation = factory.createRoleConfirmation(members, grants);

    subscribeToPairMessages();
    subscribeToSuccessionMessages(factory.createReplicaResponder());
  }

  public void onGrant(Grant grant) {
    ShardMember member = members.get(grant.shard());
    successionsByShard.put(grant.shard(), factory.createSuccession(member, grant));
    lostUpdateResubmitter.onGrant(grant, member.getStoredLog().getLog());
    member.onGrant(grant);
    roleConfirmation.onGrant(grant);
    updatePartners();
  }

  private void updatePartners() {
    BitSet partnerIds = new BitSet();
    members.forEach(member -> member.addMonitoredIds(partnerIds));
    partnerMonitor.setPartners(partnerIds);
  }

  /**
   * Sequences requests of one shard. If this post does not, all get one refusal; if it loses the
   * shard before they are saved, all get {@link Result.Unknown}.
   */
  public void submitRequests(ShardRequests requests, Consumer<List<Result>> onResults) {
    getMember(requests.shard()).submitRequests(requests, onResults);
  }

  public void runDueTasks() {
    if (!localPost.isActive()) {
      return;
    }
    long nowMillis = clock.getMonotonicMillis();
    for (ShardMember member : members) {
      member.runDueTasks(nowMillis);
    }
    if (partnerCheckInterval.isDue(nowMillis, TimeBase.CHECK_INTERVAL_MILLIS)) {
      linkDegradation.runDueTasks(nowMillis);
      partnerMonitor.refreshPartners();
      successionsByShard.values().forEach(Succession::checkPartner);
      roleConfirmation.runDueTasks(nowMillis);
    }
    if (placementCheckInterval.isDue(nowMillis, TimeBase.HEARTBEAT_MILLIS)) {
      members.forEach(ShardMember::expireWaitingRequests);
      successionsByShard.values().forEach(Succession::checkPlacement);
      proposeFirstEpochs(nowMillis);
      updatePartners();
      lostUpdateResubmitter.runDueTasks(nowMillis);
    }
  }

  /** Returns whether a starting post must still wait, although its replica has caught up. */
  public boolean delaysStart() {
    return lostUpdateResubmitter.delaysStart();
  }

  public boolean holdsRole() {
    return members.stream().anyMatch(member -> member.getPartnerId() != Placement.NO_POST);
  }

  /** Returns the epoch in which this post sequences {@code shard}, or 0. */
  public int getSequencingEpoch(int shard) {
    OwnerRole role = members.get(shard).getOwnerRole();
    return role == null || role.isStopped() ? 0 : members.get(shard).getEpoch();
  }

  /** Returns whether neither the owner nor the standby of {@code shard} can act. */
  public boolean isStopped(int shard) {
    Succession succession = successionsByShard.get(shard);
    return succession != null && succession.hasLostPair();
  }

  public List<Integer> getStoppedShards() {
    return successionsByShard.keySet().stream().filter(this::isStopped).toList();
  }

  /** Starts a new generation of {@code shard}, one of {@link #getStoppedShards}. */
  public void forceRecovery(int shard) {
    Objects.requireNonNull(successionsByShard.get(shard)).forceRecovery();
  }

  public void restoreRecord(RecordType type, ByteReader reader) {
    members.get(reader.readUnsignedInt()).getStoredLog().restoreRecord(type, reader);
  }

  public List<Supplier<byte[]>> getCheckpointRecords() {
    return members.stream()
        .map(ShardMember::getStoredLog)
        .filter(log -> log.getEpoch() > 0)
        .map(StoredLog::getSnapshotRecord)
        .toList();
  }

  private void proposeFirstEpochs(long nowMillis) {
    if (bootstrapDeadlineMillis == 0) {
      bootstrapDeadlineMillis = nowMillis + BOOTSTRAP_DELAY_MILLIS;
    }
    if (successionsByShard.size() == members.size()
        || !membership.hasQuorumContact()
        || (nowMillis < bootstrapDeadlineMillis
            && !localPost.getPeerIds().stream().allMatch(membership::isAvailable))) {
      return;
    }
    // Epoch 0 ends a lineage in which nothing was saved yet.
    List<Pair> origin =
        List.of(new Pair(0, localPost.getIncarnation(), localPost.getIncarnation()));
    for (ShardMember member : members) {
      if (member.getGrant() == null
          && !member.hasProposed()
          && placement.selectFirstOwner(member.getShard()) == localPost.getPostId()) {
        member.proposeOwnership(
            new ShardLog(),
            placement.selectStandby(member.getShard()),
            Grant.Reason.BOOTSTRAP,
            origin);
      }
    }
  }

  private ShardMember getMember(int receivedShard) {
    return members.get(settings.checkShard(receivedShard));
  }

  private void subscribeToPairMessages() {
    messenger.registerHandler(
        MessageType.PROPOSED_LOG,
        ProposedLog::readFrom,
        (senderId, message) -> getMember(message.proposal().shard()).onProposedLog(message));
    messenger.registerHandler(
        MessageType.SNAPSHOT_REJECTION,
        Notice.createReader(MessageType.SNAPSHOT_REJECTION),
        (senderId, message) ->
            getMember(message.shard()).onSnapshotRejection(senderId, message.epoch()));
    messenger.registerHandler(
        MessageType.LOG_TAIL,
        LogTail::readFrom,
        (senderId, message) ->
            dissemination
                .getLogs()
                .addEntries(settings.checkShard(message.shard()), message.entries()));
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
          OwnerRole owner = getMember(message.shard()).getOwnerRole();
          if (owner != null) {
            owner.onAcknowledgement(message);
          }
        });
    registerHandler(
        MessageType.SEAL_NOTICE,
        GrantOnlyMessage.createReader(MessageType.SEAL_NOTICE),
        (senderId, message, member, succession) -> succession.onPairBroken());
    messenger.subscribeToSessionResets(
        peerId -> members.forEach(member -> member.onSessionReset(peerId)));
    messenger.subscribeToSessionResets(
        peerId ->
            successionsByShard.values().forEach(succession -> succession.onSessionReset(peerId)));
  }

  private void subscribeToSuccessionMessages(ReplicaResponder replicaResponder) {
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
          // Before activation, the incarnation number can still change.
          if (localPost.isActive()) {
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
          ShardMember member = getMember(message.shard());
          Grant grant = member.getGrant();
          if (grant != null && message.epoch() < grant.epoch()) {
            counters.incrementCounter("stale_epoch_rejections");
            messenger.sendToMember(senderId, Decree.fromGrant(grant));
          } else if (message.epoch() == member.getEpoch()) {
            handler.handleMessage(
                senderId,
                message,
                member,
                Objects.requireNonNull(successionsByShard.get(message.shard())));
          }
        });
  }
}

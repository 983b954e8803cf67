package org.trackpicture.core.ownership;

import java.util.List;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.Notice;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Request;

/** Creates the classes of the shard roles, each with the collaborators that it uses. */
public final class OwnershipFactory {
  private final Clock clock;
  private final Background background;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final CleanStops cleanStops;
  private final LocalPost localPost;
  private final Membership membership;
  private final Consensus consensus;
  private final Dissemination dissemination;
  private final Placement placement;
  private final PartnerMonitor partnerMonitor;
  private final LinkDegradation linkDegradation;
  private final HistoryTransfer historyTransfer;
  private final PrecopySender precopySender;
  private final PrecopyReceiver precopyReceiver;
  private final ReplicaCoverage replicaCoverage;

  public OwnershipFactory(
      Clock clock,
      Background background,
      Counters counters,
      ClusterSettings settings,
      Links links,
      Messenger messenger,
      RecordLog recordLog,
      LocalPost localPost,
      Membership membership,
      Consensus consensus,
      Dissemination dissemination) {
    this.clock = clock;
    this.background = background;
    this.counters = counters;
    this.settings = settings;
    this.links = links;
    this.messenger = messenger;
    this.recordLog = recordLog;
    cleanStops = new CleanStops(recordLog);
    this.localPost = localPost;
    this.membership = membership;
    this.consensus = consensus;
    this.dissemination = dissemination;
    placement = new Placement(clock, settings, membership, dissemination::predictRelayId);
    partnerMonitor = new PartnerMonitor(clock, links, localPost, membership);
    linkDegradation = new LinkDegradation(clock, settings, links, membership);
    historyTransfer = new HistoryTransfer(settings, messenger, membership, dissemination);
    precopySender =
        new PrecopySender(
            clock,
            background,
            settings.precision(),
            links,
            messenger,
            membership,
            dissemination.getLogs());
    replicaCoverage = new ReplicaCoverage(clock, settings, messenger, membership, dissemination);
    precopyReceiver = new PrecopyReceiver(clock, background, settings.precision(), messenger);
  }

  public Ownership createOwnership(GrantTable grants, Consumer<Request> resubmitter) {
    Ownership ownership =
        new Ownership(
            clock,
            settings,
            localPost,
            new FirstEpochProposer(localPost, membership, placement),
            partnerMonitor,
            linkDegradation,
            this,
            grants,
            resubmitter);
    ShardMessageRouter router =
        new ShardMessageRouter(counters, messenger, localPost, consensus, ownership);
    router.subscribeToPairMessages(dissemination.getLogs());
    router.subscribeToSuccessionMessages(createReplicaResponder());
    return ownership;
  }

  Handoff createHandoff(ShardMember member, Grant grant) {
    return new Handoff(
        clock,
        links,
        messenger,
        localPost,
        membership,
        consensus,
        this,
        placement,
        precopySender,
        precopyReceiver,
        member,
        grant);
  }

  LostUpdateResubmitter createLostUpdateResubmitter(Consumer<Request> resubmitter) {
    return new LostUpdateResubmitter(clock, settings.precision(), dissemination, resubmitter);
  }

  ObservationHistory getObservationHistory() {
    return dissemination.getObservationHistory();
  }

  OwnerRole createOwnerRole(StoredLog storedLog, Grant grant, StandbyStream stream) {
    return new OwnerRole(
        clock,
        settings,
        links,
        membership,
        dissemination.getLogs(),
        dissemination.getObservationHistory(),
        storedLog,
        grant,
        stream);
  }

  ProposedLogs createProposedLogs() {
    return new ProposedLogs(this);
  }

  private ReplicaResponder createReplicaResponder() {
    return new ReplicaResponder(background, settings, dissemination);
  }

  RoleConfirmation createRoleConfirmation(List<ShardMember> members, GrantTable grants) {
    return new RoleConfirmation(clock, settings, links, messenger, localPost, members, grants);
  }

  HistoryTransfer getHistoryTransfer() {
    return historyTransfer;
  }

  ClusterSettings getSettings() {
    return settings;
  }

  CleanStops getCleanStops() {
    return cleanStops;
  }

  ShardMember createShardMember(int shard) {
    return new ShardMember(
        clock, recordLog, localPost, membership, consensus, partnerMonitor, this, shard);
  }

  StandbyRole createStandbyRole(StoredLog storedLog, ProposedLogs proposedLogs, Grant grant) {
    return new StandbyRole(
        membership::getClusterTimeMillis,
        counters,
        settings,
        messenger,
        recordLog,
        dissemination,
        storedLog,
        proposedLogs,
        grant);
  }

  StandbyStream createStandbyStream(
      Grant proposal, ShardLog log, int logEpoch, RecentUpdates recentUpdates) {
    // The standby publishes what it receives, so nothing leaves before it is on this disk.
    Consumer<Runnable> sendGate = recordLog::runAfterSync;
    SnapshotSender sender =
        createSnapshotSender(proposal.shard(), proposal.standby().postId(), sendGate);
    // Only a post that follows the log knows the indexes of its replica's states.
    if (logEpoch > 0
        && proposal.hasFinalProposedLog()
        && dissemination.getLogs().isFollowing()
        && precopySender.needsPrecopy(log, proposal.standby().postId())) {
      sender.useReplicaAsBase(
          onEstimate ->
              replicaCoverage.requestEstimate(
                  proposal.shard(), proposal.standby().postId(), recentUpdates, onEstimate));
    }
    return new StandbyStream(
        background, settings.precision(), dissemination.getLogs(), sender, proposal, log, logEpoch);
  }

  SnapshotSender createSnapshotSender(int shard, int receiverId, Consumer<Runnable> sendGate) {
    return new SnapshotSender(
        background,
        settings,
        messenger,
        membership,
        dissemination.getLogs(),
        precopySender,
        shard,
        receiverId,
        sendGate);
  }

  /** The assembler answers a reference that it cannot resolve with {@code rejection}. */
  SnapshotAssembler createSnapshotAssembler(int senderId, Notice rejection) {
    return new SnapshotAssembler(
        background,
        counters,
        settings,
        dissemination.getLogs(),
        precopyReceiver,
        replicaCoverage,
        rejection.shard(),
        () -> messenger.sendToMember(senderId, rejection));
  }

  Succession createSuccession(ShardMember member, Grant grant) {
    return new Succession(
        clock,
        links,
        messenger,
        recordLog,
        membership,
        consensus,
        placement,
        partnerMonitor,
        linkDegradation,
        this,
        member,
        grant);
  }

  ReplicaMerge startDiskRecovery(ShardMember member, Grant grant, List<Pair> predecessors) {
    return createReplicaMerge(member, grant, Grant.Reason.DISK_RECOVERY, predecessors, false);
  }

  ReplicaMerge startForcedRecovery(ShardMember member, Grant grant, boolean isUnanimous) {
    return createReplicaMerge(
        member, grant, Grant.Reason.FORCED_RECOVERY, ShardMember.getLineage(grant), isUnanimous);
  }

  private ReplicaMerge createReplicaMerge(
      ShardMember member,
      Grant grant,
      Grant.Reason reason,
      List<Pair> predecessors,
      boolean isUnanimous) {
    return new ReplicaMerge(
        clock,
        background,
        settings,
        messenger,
        membership,
        dissemination,
        placement,
        member,
        grant,
        reason,
        predecessors,
        isUnanimous);
  }
}

package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.replication.log.LogReplication;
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
  private final TransferPacer pacer;

  /** By shard, the queue that orders the entries of consecutive epochs of this owner. */
  private final Map<Integer, TaskQueue> streamTasksByShard = new HashMap<>();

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
    partnerMonitor = new PartnerMonitor(clock, links, recordLog, localPost, membership);
    placement =
        new Placement(
            clock, settings, recordLog, membership, partnerMonitor, dissemination::predictRelayId);
    linkDegradation = new LinkDegradation(clock, settings, links, membership);
    historyTransfer = new HistoryTransfer(settings, messenger, membership, dissemination);
    pacer = new TransferPacer(clock, links, membership);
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
    router.subscribeToGroupMessages();
    router.subscribeToTransferMessages();
    router.subscribeToRecoveryMessages(createReplicaResponder());
    return ownership;
  }

  LostUpdateResubmitter createLostUpdateResubmitter(Consumer<Request> resubmitter) {
    return new LostUpdateResubmitter(clock, settings.precision(), dissemination, resubmitter);
  }

  ObservationHistory getObservationHistory() {
    return dissemination.getObservationHistory();
  }

  OwnerRole createOwnerRole(StoredLog storedLog, Grant grant) {
    return new OwnerRole(
        clock,
        settings,
        links,
        membership,
        dissemination.getLogs(),
        dissemination.getObservationHistory(),
        storedLog,
        grant);
  }

  private ReplicaResponder createReplicaResponder() {
    return new ReplicaResponder(background, settings, dissemination);
  }

  RoleConfirmation createRoleConfirmation(List<ShardMember> members, GrantTable grants) {
    return new RoleConfirmation(clock, links, messenger, localPost, members, grants);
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
        clock,
        recordLog,
        localPost,
        membership,
        dissemination.getLogs(),
        partnerMonitor,
        new ReplicaEstimator(membership, dissemination.getShardReplica(shard)),
        new GrantProposer(clock, messenger, localPost, membership, consensus, shard),
        this,
        shard);
  }

  StandbyRole createStandbyRole(StoredLog storedLog, CommitTracker commits, Grant grant) {
    return new StandbyRole(
        membership::getClusterTimeMillis,
        background,
        counters,
        settings,
        messenger,
        recordLog,
        dissemination,
        storedLog,
        commits,
        grant,
        grant.standbys().indexOf(localPost.getIncarnation()));
  }

  /** {@code isAtEnd} accepts the standbys that probably hold the stored log already. */
  StandbyStream startStandbyStream(
      StoredLog storedLog,
      ReplicaEstimator estimator,
      Grant grant,
      int logEpoch,
      Predicate<Incarnation> isAtEnd,
      List<Incarnation> previousStandbys) {
    LogReplication logs = dissemination.getLogs();
    TaskQueue tasks =
        streamTasksByShard.computeIfAbsent(grant.shard(), unused -> new TaskQueue(background));
    StandbyStream stream =
        new StandbyStream(settings.precision(), messenger, recordLog, logs, tasks, grant);
    stream.sendStart(
        storedLog.getLog().createSnapshot(),
        logEpoch,
        standby -> isAtEnd.test(standby) && previousStandbys.contains(standby),
        (standby, source) -> {
          ShardSender sender =
              createShardSender(estimator, grant, standby.postId(), true, () -> source);
          sender.startTransfer(
              isAtEnd.test(standby),
              logs.isFollower(standby.postId()) || previousStandbys.contains(standby));
          return sender;
        });
    return stream;
  }

  CandidateCopies createCandidateCopies(
      StoredLog storedLog, ReplicaEstimator estimator, Grant grant) {
    Supplier<ShardSender.Source> sourceSupplier =
        () ->
            new ShardSender.Source(
                storedLog.getPosition(), storedLog.getLog().createSnapshot(), List.of());
    return new CandidateCopies(
        clock,
        links,
        messenger,
        localPost,
        pacer,
        dissemination.getLogs(),
        storedLog,
        grant,
        postId -> createShardSender(estimator, grant, postId, false, sourceSupplier));
  }

  private ShardSender createShardSender(
      ReplicaEstimator estimator,
      Grant grant,
      int receiverId,
      boolean startsEpoch,
      Supplier<ShardSender.Source> sourceSupplier) {
    return new ShardSender(
        background,
        settings,
        messenger,
        membership,
        pacer,
        estimator,
        grant,
        receiverId,
        startsEpoch,
        sourceSupplier);
  }

  ShardReceiver createShardReceiver(StoredLog storedLog, int shard, Runnable onEpochStored) {
    return new ShardReceiver(
        clock,
        background,
        counters,
        settings,
        messenger,
        recordLog,
        membership,
        dissemination,
        storedLog,
        shard,
        onEpochStored);
  }

  Reconfiguration createReconfiguration(ShardMember member, Grant grant) {
    return new Reconfiguration(
        clock,
        membership,
        consensus,
        placement,
        linkDegradation,
        partnerMonitor,
        new ShardRecovery(
            clock,
            messenger,
            membership,
            consensus,
            placement,
            partnerMonitor,
            this,
            member,
            grant),
        member,
        grant);
  }

  ReplicaMerge createReplicaMerge(
      ShardMember member, Grant grant, Grant.Reason reason, boolean isUnanimous) {
    return new ReplicaMerge(
        clock,
        background,
        settings,
        messenger,
        membership,
        dissemination,
        member,
        grant,
        reason,
        isUnanimous);
  }
}

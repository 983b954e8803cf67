package org.trackpicture.core.ownership;

import java.util.List;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.RecordLog;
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
  private final LogReplication logs;
  private final Placement placement;
  private final PartnerMonitor partnerMonitor;
  private final TransferPacer pacer;
  private final UnsavedBytes unsavedBytes;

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
    logs = dissemination.getLogs();
    partnerMonitor = new PartnerMonitor(clock, links, localPost, membership);
    placement =
        new Placement(
            clock,
            settings,
            recordLog,
            membership,
            partnerMonitor,
            dissemination.getRelaySelector()::predictRelayId,
            dissemination::getWatermark);

    pacer = new TransferPacer(clock, links, membership);
    unsavedBytes = new UnsavedBytes(membership::getLinkKbps);
  }

  public Ownership createOwnership(GrantTable grants, Consumer<Request> resubmitter) {
    Ownership ownership =
        new Ownership(
            clock,
            settings,
            localPost,
            new FirstEpochProposer(membership, placement),
            partnerMonitor,
            new HistoryTransfer(settings, messenger, membership, dissemination),
            this,
            grants,
            resubmitter);
    new ShardMessageRouter(counters, messenger, consensus, ownership);
    return ownership;
  }

  LostUpdateResubmitter createLostUpdateResubmitter(Consumer<Request> resubmitter) {
    return new LostUpdateResubmitter(
        clock, settings, recordLog, membership, dissemination, resubmitter);
  }

  ObservationHistory getObservationHistory() {
    return dissemination.getObservationHistory();
  }

  OwnerRole createOwnerRole(
      StoredLog storedLog, ShardSender sender, CandidateCopies copies, Grant grant) {
    StandbyStream stream =
        new StandbyStream(
            background,
            settings.precision(),
            messenger,
            logs,
            storedLog,
            sender,
            unsavedBytes.createAccount());
    ObservationHistory history = getObservationHistory();
    return new OwnerRole(
        clock, settings, links, membership, logs, history, storedLog, stream, copies, grant);
  }

  RoleConfirmation createRoleConfirmation(List<ShardMember> members, GrantTable grants) {
    return new RoleConfirmation(clock, links, messenger, localPost, members, grants);
  }

  CleanStops getCleanStops() {
    return cleanStops;
  }

  ShardMember createShardMember(int shard) {
    return new ShardMember(clock, settings, membership, logs, partnerMonitor, this, shard);
  }

  StoredLog createStoredLog(int shard) {
    return new StoredLog(shard, recordLog, clock);
  }

  GrantProposer createGrantProposer(StoredLog storedLog) {
    return new GrantProposer(clock, links, messenger, membership, consensus, storedLog);
  }

  StandbyRole createStandbyRole(StoredLog log, CommitTracker commits, Grant grant) {
    return new StandbyRole(
        membership, background, counters, settings, messenger, dissemination, log, commits, grant);
  }

  CandidateCopies createCandidateCopies(StoredLog storedLog, ShardSender sender) {
    return new CandidateCopies(clock, links, messenger, localPost, storedLog, sender);
  }

  ShardSender createShardSender(StoredLog storedLog) {
    ReplicaEstimator estimator =
        new ReplicaEstimator(
            membership,
            logs,
            dissemination.getShardReplica(storedLog.getShard()),
            watermark -> dissemination.getLiveStatesAt(storedLog.getShard(), watermark));
    return new ShardSender(
        background, settings, messenger, membership, pacer, estimator, storedLog);
  }

  ShardReceiver createShardReceiver(StoredLog log, Runnable onEpochStored) {
    return new ShardReceiver(
        clock,
        background,
        counters,
        settings,
        messenger,
        membership,
        dissemination,
        log,
        onEpochStored);
  }

  Reconfiguration createReconfiguration(ShardMember member, Grant grant) {
    return new Reconfiguration(
        clock,
        membership,
        consensus,
        placement,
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

  ReplicaMerge createReplicaMerge(Grant grant) {
    return new ReplicaMerge(
        clock, background, settings, messenger, membership, dissemination, grant);
  }
}

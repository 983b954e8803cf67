package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackWeight;
import org.trackpicture.core.wire.ByteReader;

/** Routes grants, requests and timers to this post's part in each shard. */
public final class Ownership {
  private final Clock clock;
  private final ClusterSettings settings;
  private final LocalPost localPost;
  private final FirstEpochProposer firstEpochProposer;
  private final PartnerMonitor partnerMonitor;
  private final HistoryTransfer historyTransfer;
  private final OwnershipFactory factory;
  private final LostUpdateResubmitter lostUpdateResubmitter;
  private final List<ShardMember> members = new ArrayList<>();
  private final Map<Integer, Reconfiguration> reconfigurationsByShard = new TreeMap<>();
  private final Interval partnerCheckInterval = new Interval();
  private final Interval placementCheckInterval = new Interval();
  private final RoleConfirmation roleConfirmation;

  /** The shards in which this post has a role. Only they need each poll. */
  private List<ShardMember> groupMembers = List.of();

  Ownership(
      Clock clock,
      ClusterSettings settings,
      LocalPost localPost,
      FirstEpochProposer firstEpochProposer,
      PartnerMonitor partnerMonitor,
      HistoryTransfer historyTransfer,
      OwnershipFactory factory,
      GrantTable grants,
      Consumer<Request> resubmitter) {
    this.clock = clock;
    this.settings = settings;
    this.localPost = localPost;
    this.firstEpochProposer = firstEpochProposer;
    this.partnerMonitor = partnerMonitor;

    this.historyTransfer = historyTransfer;
    this.factory = factory;
    lostUpdateResubmitter = factory.createLostUpdateResubmitter(resubmitter);
    for (int shard = 0; shard < settings.getShardCount(); shard++) {
      members.add(factory.createShardMember(shard));
    }
    roleConfirmation = factory.createRoleConfirmation(members, grants);
  }

  public void onGrant(Grant grant) {
    ShardMember member = members.get(grant.shard());

    lostUpdateResubmitter.onGrant(grant, member.getStoredLog());
    member.onGrant(grant);
    reconfigurationsByShard.put(grant.shard(), factory.createReconfiguration(member, grant));
    roleConfirmation.onGrant(grant);
    groupMembers = members.stream().filter(other -> !other.getPartners().isEmpty()).toList();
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

  /**
   * Returns for how long this post has known the updates of {@code shard}. A retry that it answers
   * as superseded can have been saved by an earlier copy before that time.
   */
  public long getHistoryMillis(int shard) {
    return getMember(shard)
        .getStoredLog()
        .getRecentUpdates()
        .getHistoryMillis(clock.getMonotonicMillis());
  }

  public void runDueTasks() {
    if (!localPost.isActive()) {
      return;
    }
    long nowMillis = clock.getMonotonicMillis();
    boolean isCheckDue = partnerCheckInterval.isDue(nowMillis, TimeBase.CHECK_INTERVAL_MILLIS);
    for (ShardMember member : isCheckDue ? members : groupMembers) {
      member.runDueTasks(nowMillis);
    }
    if (isCheckDue) {

      partnerMonitor.refreshPartners();
      reconfigurationsByShard.values().forEach(Reconfiguration::checkMembers);
      roleConfirmation.runDueTasks(nowMillis);
    }
    if (placementCheckInterval.isDue(nowMillis, TimeBase.HEARTBEAT_MILLIS)) {
      members.forEach(ShardMember::recordProgress);
      reconfigurationsByShard.values().forEach(Reconfiguration::checkPlacement);
      firstEpochProposer.proposeFirstEpochs(members, nowMillis);
      updatePartners();
      lostUpdateResubmitter.runDueTasks(nowMillis);
      historyTransfer.runDueTasks();
    }
    roleConfirmation.withdrawObsoleteAnswers(nowMillis);
  }

  /** Returns whether a starting post must still wait, although its replica has caught up. */
  public boolean delaysStart() {
    return lostUpdateResubmitter.delaysStart();
  }

  public CleanStops getCleanStops() {
    return factory.getCleanStops();
  }

  /** Returns the weight of the hidden facts of the shards that this post owns, in units. */
  public int getOwnedHiddenWeight() {
    return TrackWeight.toUnits(
        groupMembers.stream()
            .filter(member -> member.getOwnerRole() != null)
            .mapToLong(member -> member.getStoredLog().getLog().getMemberState().getHiddenWeight())
            .sum());
  }

  public boolean holdsRole() {
    return !groupMembers.isEmpty();
  }

  /** Returns the epoch in which this post sequences {@code shard}, or 0. */
  public int getSequencingEpoch(int shard) {
    OwnerRole role = members.get(shard).getOwnerRole();
    return role == null || role.isStopped() ? 0 : members.get(shard).getEpoch();
  }

  /** Returns whether no member of {@code shard} can act. */
  public boolean isStopped(int shard) {
    return reconfigurationsByShard.containsKey(shard) && getRecovery(shard).isStopped();
  }

  public List<Integer> getStoppedShards() {
    return reconfigurationsByShard.keySet().stream().filter(this::isStopped).toList();
  }

  /** Starts a new generation of {@code shard}, one of {@link #getStoppedShards}. */
  public void forceRecovery(int shard) {
    getRecovery(shard).forceRecovery();
  }

  public void restoreRecord(RecordType type, ByteReader reader) {
    members
        .get(reader.readUnsignedInt())
        .getStoredLog()
        .restoreRecord(type, reader, settings, factory.getObservationHistory()::addUndatedState);
  }

  public void restorePendingRestorations(ByteReader reader) {
    lostUpdateResubmitter.restoreRecord(reader);
  }

  public List<Supplier<byte[]>> getCheckpointRecords() {
    // Until its batch ends, an owner's log holds working facts that no record would remove.
    members.stream()
        .map(ShardMember::getOwnerRole)
        .filter(Objects::nonNull)
        .forEach(OwnerRole::flushChanges);
    List<Supplier<byte[]>> records = new ArrayList<>(lostUpdateResubmitter.getCheckpointRecords());
    members.stream()
        .map(ShardMember::getStoredLog)
        .filter(log -> log.getPosition().epoch() > 0)
        .map(StoredLog::getSnapshotRecord)
        .forEach(records::add);
    return records;
  }

  ShardMember getMember(int receivedShard) {
    return members.get(settings.checkShard(receivedShard));
  }

  ShardRecovery getRecovery(int shard) {
    return Objects.requireNonNull(reconfigurationsByShard.get(shard)).getRecovery();
  }

  void onSessionReset(int peerId) {
    members.forEach(member -> member.onSessionReset(peerId));
    reconfigurationsByShard
        .values()
        .forEach(reconfiguration -> reconfiguration.getRecovery().onSessionReset(peerId));
  }
}

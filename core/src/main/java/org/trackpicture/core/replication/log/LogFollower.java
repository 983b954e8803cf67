package org.trackpicture.core.replication.log;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.log.RecordFormat.Kind;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;

/** Receives the logs of all shards: entries and commits from any post, and snapshots. */
final class LogFollower {

  /** Substitutes duplicate traffic, so they serve this many late primaries, or an eighth of all. */
  private static final int MIN_SUBSTITUTED_PRIMARY_COUNT = 3;

  private final Clock clock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final ClusterView view;
  private final CutPaths cutPaths;
  private final Replica replica;
  private final List<ReplicatedLog> logs;
  private final List<ShardFollower> followers;
  private final Map<Integer, RecordFormat> formatsByPeer = new HashMap<>();
  private final Map<Integer, IncomingSnapshot> snapshotsByPeer = new HashMap<>();
  private final FetchSchedule fetchSchedule = new FetchSchedule();
  private final ApplyQueue applyQueue;
  private final TaskQueue installations;

  LogFollower(
      Clock clock,
      Background background,
      Counters counters,
      ClusterSettings settings,
      Links links,
      ClusterView view,
      SourceMonitor sourceMonitor,
      Replica replica,
      List<ReplicatedLog> logs,
      ApplyQueue applyQueue,
      int candidateOffset) {
    this.clock = clock;
    this.counters = counters;
    this.settings = settings;
    this.links = links;
    this.view = view;
    this.applyQueue = applyQueue;
    installations = new TaskQueue(background);
    this.replica = replica;
    this.logs = logs;
    cutPaths = new CutPaths(links, view);
    followers =
        logs.stream()
            .map(
                log ->
                    new ShardFollower(
                        counters, links, view, cutPaths, sourceMonitor, log, candidateOffset))
            .toList();
  }

  void onRecords(int peerId, ByteReader reader) {
    long nowMillis = clock.getMonotonicMillis();
    RecordFormat.Handler handler =
        new RecordFormat.Handler() {
          @Override
          public void onEntry(int shard, LogEntry entry) {
            if (!logs.get(shard).getStore().addEntry(entry, nowMillis)
                && followers.get(shard).hasFetched(entry)) {
              fetchSchedule.onDuplicate();
            }
            applyQueue.addLog(logs.get(shard));
          }

          @Override
          public void onPosition(Kind kind, int shard, LogPosition position, long asOfMillis) {
            ReplicatedLog log = logs.get(shard);
            if (kind == Kind.COMMIT || kind == Kind.FIRST_NOTICE) {
              followers.get(shard).onEntriesSent(position);
            }
            if (kind == Kind.COMMIT || kind == Kind.EARLY_COMMIT) {
              log.getStore().markSaved(position);
            } else {
              log.getStore().addNotice(kind == Kind.FIRST_NOTICE ? 0 : 1, position);
            }
            if (asOfMillis != RecordFormat.NO_TIME) {
              log.addClaim(position, asOfMillis);
              followers.get(shard).getSources().onClaim(peerId, asOfMillis, nowMillis);
            }
            applyQueue.addLog(log);
          }
        };
    formatsByPeer
        .computeIfAbsent(peerId, unused -> new RecordFormat(logs.size()))
        .readRecords(reader, handler);
  }

  void onSnapshotHeader(int peerId, LogMessage.SnapshotHeader header) {
    counters.incrementCounter(
        header.baseIndex() == LogMessage.NO_BASE
            ? "picture_replacing_snapshots"
            : "picture_difference_snapshots");
    IncomingSnapshot snapshot = new IncomingSnapshot(settings.precision(), replica, header);
    snapshotsByPeer.put(peerId, snapshot);
    installIfComplete(peerId, snapshot);
  }

  void onSnapshotStates(int peerId, LogMessage.SnapshotStates part) {
    IncomingSnapshot snapshot = snapshotsByPeer.get(peerId);
    if (snapshot == null || snapshot.getShard() != part.shard()) {
      throw new MalformedDataException("no snapshot of shard " + part.shard() + " has started");
    }
    int stateCount = snapshot.addPart(part);
    counters.getCounter("picture_states_received").add(stateCount);
    counters.getCounter("picture_snapshot_states_received").add(stateCount);
    installIfComplete(peerId, snapshot);
  }

  private void installIfComplete(int peerId, IncomingSnapshot snapshot) {
    if (snapshot.isComplete()) {
      snapshotsByPeer.remove(peerId);
      snapshot.installSnapshot(
          logs.get(snapshot.getShard()),
          installations,
          () -> followers.get(snapshot.getShard()).sendSubscription(peerId, LogMessage.NO_BASE));
    }
  }

  void onProposal(Grant proposal) {
    followers.get(proposal.shard()).getSources().onProposal(proposal.standby().postId());
  }

  void onSessionReset(int peerId) {
    formatsByPeer.remove(peerId);
    snapshotsByPeer.remove(peerId);
    logs.forEach(log -> followers.get(log.getShard()).sendSubscription(peerId, log.getBaseIndex()));
  }

  /** Without {@code followsAll}, this post follows only the standbys whose relay it is. */
  void runDueTasks(boolean followsAll, long nowMillis) {
    cutPaths.refreshPaths(nowMillis);
    BitSet latePrimaryIds = findLatePrimaries();
    int maxLateCount = Math.max(MIN_SUBSTITUTED_PRIMARY_COUNT, formatsByPeer.size() / 8);
    // So many are late that the cause is this post, or a general overload.
    boolean areManyLate = latePrimaryIds.cardinality() > maxLateCount;
    // After this post's own outage all are late for a round trip, but only cut paths are silent.
    boolean areManySilent =
        areManyLate && latePrimaryIds.stream().filter(links::isSilent).count() > maxLateCount;
    for (ReplicatedLog log : logs) {
      if (followsAll || !log.isFedByLocalMember()) {
        applyQueue.addLog(log);
      }
      Grant grant = view.getGrant(log.getShard());
      ShardFollower follower = followers.get(log.getShard());
      // A standby that does not hear another member can also miss the grant that replaces it.
      boolean follows =
          grant != null
              && (log.getShardReplica().getPublishingEpoch() == 0
                  || hasSilentPartner(grant)
                  || follower.getSources().needsOutsider(grant))
              && (followsAll || view.getRelayId(grant.standby().postId()) == view.getLocalPostId());
      follower.updateSubscriptions(
          follows ? grant : null,
          snapshotsByPeer.containsKey(follower.getSources().getSubstituteId()),
          areManyLate && (areManySilent || !follower.getSources().isPathSilent()),
          nowMillis);
    }
    long sinceMillis = nowMillis - SourceMonitor.SOURCE_TRIAL_MILLIS;
    boolean hasSilentSender =
        formatsByPeer.keySet().stream()
            .anyMatch(id -> links.isSilent(id) && links.getLastHeardMillis(id) > sinceMillis);
    if (fetchSchedule.isSearchDue(hasSilentSender, nowMillis)) {
      fetchSchedule.onSearch(getMaxRoundTripMillis(), nowMillis);
      followers.forEach(follower -> follower.fetchLateEntries(nowMillis));
    }
  }

  private boolean hasSilentPartner(Grant grant) {
    return grant.getMemberIds().stream()
        .anyMatch(postId -> postId != view.getLocalPostId() && links.isSilent(postId));
  }

  private BitSet findLatePrimaries() {
    BitSet primaryIds = new BitSet();
    for (ShardFollower follower : followers) {
      if (follower.getSources().isPrimaryLate()) {
        primaryIds.set(follower.getSources().getPrimaryId());
      }
    }
    return primaryIds;
  }

  private long getMaxRoundTripMillis() {
    return formatsByPeer.keySet().stream()
        .filter(links::isHeard)
        .mapToLong(links::getRoundTripMillis)
        .max()
        .orElse(0);
  }
}

package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.replication.log.LogWriter;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.agent.Sensors;
import org.trackpicture.lab.benchmark.UpdateSequencer;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.cluster.LinkProfile;
import org.trackpicture.lab.load.LoadReport;

/**
 * The write path of a scenario's cluster as delays alone. It gives one relay the entries and
 * commits that the real posts would. The waits are fitted to full-size runs of {@code brigade}.
 */
final class ModelledCluster {
  private static final int FORWARD_INTERVAL_MILLIS = 50;
  private static final int BATCH_INTERVAL_MILLIS = 25;
  private static final int SYNC_MILLIS = 10;
  private static final int HOP_JITTER_MILLIS = 45;
  private static final double REPAIR_PROBABILITY = 0.02;
  private static final int REPAIR_MILLIS = 100;

  /** From the loss of a post until its shards sequence again. */
  private static final int TAKEOVER_MILLIS = 1_700;

  /** Receives each update when its owner sequences it. */
  interface UpdateListener {
    void onUpdate(TrackState state, long submitMillis, long savedMillis);
  }

  private final class Shard {
    final int index;
    final Map<String, TrackState> tracks = new HashMap<>();
    List<LoadReport> reports = new ArrayList<>();
    List<Integer> memberIds;
    LogWriter writer;
    LogPosition position = new LogPosition(1, 0);

    /** The members of the next epoch, which starts at {@link #changeMillis}. */
    List<Integer> nextMemberIds;

    long changeMillis = Long.MAX_VALUE;
    long lastEntryMillis;
    long lastCommitMillis;

    Shard(int index, List<Integer> memberIds) {
      this.index = index;
      this.memberIds = memberIds;
      nextMemberIds = memberIds;
      writer = new LogWriter(settings.precision(), position, 0, List.of());
    }
  }

  final ClusterSettings settings;
  final Roster roster;
  final int relayId;
  private final LabSpec lab;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final UpdateSequencer sequencer;
  private final List<Shard> shards = new ArrayList<>();

  /** The fast posts with little delay, which get the roles. */
  private final List<Integer> roleHolderIds;

  private int lostPostId = -1;

  ModelledCluster(LabSpec lab, Scheduler scheduler, long seed) {
    this.lab = lab;
    this.scheduler = scheduler;
    random = new SplittableRandom(seed);
    List<Integer> fastIds =
        IntStream.range(0, lab.posts().size())
            .filter(postId -> getLink(postId).kbps() >= LinkProfile.MIN_SATELLITE_KBPS)
            .boxed()
            .sorted(Comparator.comparingInt(postId -> getLink(postId).delayMillis()))
            .toList();
    int maxDelayMillis = getLink(fastIds.get(0)).delayMillis() + 50;
    roleHolderIds =
        fastIds.stream().filter(id -> getLink(id).delayMillis() <= maxDelayMillis).toList();
    relayId = roleHolderIds.get(roleHolderIds.size() / 2);
    ShardMap shardMap = new ShardMap(lab.getPostNames(), 2, 2 * fastIds.size());
    settings = new ClusterSettings(lab.precision(), shardMap, lab.expiryMillis(), 100_000);
    sequencer = new UpdateSequencer(lab.precision());
    roster =
        new Roster(
            1,
            IntStream.range(0, lab.posts().size())
                .<RosterPost>mapToObj(
                    postId ->
                        ScenarioCluster.createRosterPost(
                            lab, postId, new LinkClass(getLink(postId))))
                .toList(),
            List.of());
    for (int index = 0; index < shardMap.getShardCount(); index++) {
      shards.add(new Shard(index, planMembers(index)));
    }
  }

  LinkProfile getLink(int postId) {
    return Objects.requireNonNull(lab.posts().get(postId).link());
  }

  /** The relay is the first standby of every shard, so that it subscribes to none. */
  Grant getGrant(int index) {
    Shard shard = shards.get(index);
    return new Grant(
        index,
        shard.position.epoch(),
        new Incarnation(shard.memberIds.get(0), 1),
        List.of(new Incarnation(relayId, 1), new Incarnation(getOtherStandbyId(shard), 1)),
        0,
        Grant.Reason.BOOTSTRAP);
  }

  private int getOtherStandbyId(Shard shard) {
    return roleHolderIds.stream()
        .filter(postId -> postId != relayId && postId != (int) shard.memberIds.get(0))
        .findFirst()
        .orElseThrow();
  }

  /** Returns a post with as many roles as any other. */
  int getRoleHolderId() {
    return roleHolderIds.get(0);
  }

  private List<Integer> planMembers(int index) {
    String homeName = settings.shardMap().getHomeName(index);
    return IntStream.concat(
            homeName == null
                ? IntStream.empty()
                : IntStream.of(lab.getPostNames().indexOf(homeName)),
            IntStream.range(index, index + 4)
                .map(rank -> roleHolderIds.get(rank % roleHolderIds.size())))
        .distinct()
        .limit(3)
        .boxed()
        .toList();
  }

  /** Stops the shards of {@code postId} until their other members continue in a new epoch. */
  void killPost(int postId) {
    lostPostId = postId;
    for (Shard shard : shards) {
      if (shard.memberIds.contains(postId)) {
        shard.nextMemberIds = shard.memberIds.stream().filter(id -> id != postId).toList();
        shard.changeMillis = scheduler.getMillis() + TAKEOVER_MILLIS;
      }
    }
  }

  void submitReport(LoadReport report) {
    Shard shard = shards.get(settings.shardMap().getShard(report.trackId()));
    int ingressId = report.postIndex() == lostPostId ? lostPostId + 1 : report.postIndex();
    long arrivalMillis = roundUp(report.submitMillis(), Sensors.BATCH_INTERVAL_MILLIS, 0);
    int ownerId = shard.nextMemberIds.get(0);
    if (ingressId != ownerId) {
      arrivalMillis =
          roundUp(arrivalMillis, FORWARD_INTERVAL_MILLIS, 7 * ingressId + 3 * ownerId)
              + getDelayMillis(ingressId, ownerId);
    }
    scheduler.scheduleAfterMillis(
        Math.max(0, arrivalMillis - scheduler.getMillis()), () -> shard.reports.add(report));
  }

  private static long roundUp(long millis, int intervalMillis, int phaseMillis) {
    return millis + Math.floorMod(phaseMillis - millis, intervalMillis);
  }

  private int getDelayMillis(int senderId, int receiverId) {
    return senderId == receiverId
        ? 0
        : getLink(senderId).delayMillis() + getLink(receiverId).delayMillis();
  }

  private int drawHopMillis(int senderId, int receiverId) {
    return getDelayMillis(senderId, receiverId)
        + random.nextInt(HOP_JITTER_MILLIS)
        + (random.nextDouble() < REPAIR_PROBABILITY ? random.nextInt(REPAIR_MILLIS) : 0);
  }

  /** Sequences the batches that are due in the {@code stepMillis} up to now. */
  void sequenceBatches(int stepMillis, LogReplication relayLogs, UpdateListener listener) {
    long nowMillis = scheduler.getMillis();
    for (Shard shard : shards) {
      if (nowMillis >= shard.changeMillis) {
        startEpoch(shard, relayLogs);
      }
      int ownerId = shard.memberIds.get(0);
      int intervalMillis =
          BATCH_INTERVAL_MILLIS * (settings.shardMap().getHomeName(shard.index) == null ? 1 : 2);
      if ((nowMillis + 7L * ownerId) % intervalMillis < stepMillis
          && ownerId != lostPostId
          && !shard.reports.isEmpty()) {
        sequenceBatch(shard, relayLogs, listener);
      }
    }
  }

  private void startEpoch(Shard shard, LogReplication relayLogs) {
    int previousEpoch = shard.position.epoch();
    shard.memberIds = shard.nextMemberIds;
    shard.changeMillis = Long.MAX_VALUE;
    shard.position = new LogPosition(previousEpoch + 1, shard.position.index());
    shard.writer = new LogWriter(settings.precision(), shard.position, 0, shard.tracks.values());
    deliverEntries(shard, List.of(shard.writer.createEpochStart(previousEpoch)), relayLogs);
  }

  private void sequenceBatch(Shard shard, LogReplication relayLogs, UpdateListener listener) {
    int ownerId = shard.memberIds.get(0);
    long savedMillis = getSyncedMillis(shard, shard.nextMemberIds.get(1));
    List<TrackState> states = new ArrayList<>();
    for (LoadReport report : shard.reports) {
      TrackState state = sequencer.sequenceReport(report, shard.position.epoch(), ownerId);
      if (state != null) {
        states.add(state);
        shard.tracks.put(state.id(), state);
        listener.onUpdate(state, report.submitMillis(), savedMillis);
      }
    }
    shard.reports = new ArrayList<>();
    if (!states.isEmpty()) {
      long index = shard.position.index() + states.size();
      shard.position = new LogPosition(shard.position.epoch(), index);
      deliverEntries(shard, shard.writer.encodeBatch(index, 0, states), relayLogs);
    }
  }

  /** What an owner sequences after the loss of a standby is saved by the next grant. */
  private long getSyncedMillis(Shard shard, int standbyId) {
    return Math.max(
        scheduler.getMillis() + getDelayMillis(shard.memberIds.get(0), standbyId) + SYNC_MILLIS,
        shard.changeMillis == Long.MAX_VALUE ? 0 : shard.changeMillis);
  }

  private void deliverEntries(Shard shard, List<LogEntry> entries, LogReplication relayLogs) {
    long nowMillis = scheduler.getMillis();
    shard.lastEntryMillis =
        Math.max(shard.lastEntryMillis, nowMillis + drawHopMillis(shard.memberIds.get(0), relayId));
    for (int standbyId : shard.nextMemberIds.subList(1, shard.nextMemberIds.size())) {
      shard.lastCommitMillis =
          Math.max(
              Math.max(shard.lastCommitMillis, shard.lastEntryMillis),
              getSyncedMillis(shard, standbyId) + drawHopMillis(standbyId, relayId));
    }
    LogPosition end = shard.position;
    scheduler.scheduleAfterMillis(
        shard.lastEntryMillis - nowMillis, () -> relayLogs.addEntries(shard.index, entries));
    scheduler.scheduleAfterMillis(
        shard.lastCommitMillis - nowMillis, () -> relayLogs.commitEntries(shard.index, end));
  }
}

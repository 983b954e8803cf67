package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.ExpiryTime;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.placement.Candidate;
import org.trackpicture.core.placement.ClusterState;
import org.trackpicture.core.placement.PlacementPolicy;
import org.trackpicture.core.placement.Plan;
import org.trackpicture.core.placement.ShardDemand;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/** One post of a {@link FakeCluster}. Its listener fails on a step back in version or in time. */
public final class FakePost implements ClusterView, PictureListener {
  public long clusterTimeErrorMillis;
  public boolean isClockVerified = true;
  public final int id;
  public final Map<String, TrackState> shownById = new HashMap<>();
  public final Map<String, Long> shownAtMillisById = new HashMap<>();
  public final List<String> unknownDroppedIds = new ArrayList<>();
  public final List<Request> resubmittedRequests = new ArrayList<>();
  public final Set<Integer> senderIds = new TreeSet<>();

  /** Grants that this post believes instead of the cluster's. They are not current. */
  public final Map<Integer, Grant> staleGrants = new HashMap<>();

  private final FakeCluster cluster;
  public Dissemination dissemination;
  public FakeLinks links;
  public Counters counters;
  public List<TrackState> storedPicture;
  public List<byte[]> diskRecords;
  public int linkKbps;
  public int linkDelayMillis;
  public long incarnationNumber;
  public boolean isRunning;
  public boolean isDraining;
  public boolean isOverloaded;
  public double downlinkFreeMillis;
  public long receivedByteCount;
  public int compactedStepCount;
  public int computationCount;

  /** The time until a computation is ready. Its effects exist at once, as they can on a thread. */
  public long computationMillis;

  public Runnable onShown = () -> {};

  public FakePost(FakeCluster cluster, int id, int linkKbps) {
    this.cluster = cluster;
    this.id = id;
    this.linkKbps = linkKbps;
  }

  public void startPost(List<byte[]> storedRecords) {
    incarnationNumber++;
    diskRecords = new ArrayList<>(storedRecords);
    isRunning = true;
    shownById.clear();
    counters = new Counters();
    links = new FakeLinks(cluster, id);
    dissemination =
        new Dissemination(
            cluster,
            new Background() {
              @Override
              public void runTask(Runnable computation, Runnable onCompletion) {
                Background.INLINE.runTask(computation, onCompletion);
              }

              @Override
              public Computation startComputation(Runnable work) {
                computationCount++;
                work.run();
                long readyMillis = cluster.nowMillis + computationMillis;
                return new Computation() {
                  @Override
                  public boolean isReady() {
                    return cluster.nowMillis >= readyMillis;
                  }

                  @Override
                  public void join() {}
                };
              }
            },
            new SplittableRandom(id),
            counters,
            cluster.settings,
            this,
            links,
            this,
            resubmittedRequests::add,
            storedRecords);
  }

  public List<byte[]> createCheckpoint() {
    List<Supplier<byte[]>> records = null;
    while (records == null) {
      records = dissemination.getStoredPicture().continueCheckpoint(diskRecords::add);
    }
    return records.stream().map(Supplier::get).toList();
  }

  public void runDueTasks() {
    diskRecords.addAll(dissemination.getStoredPicture().takeDueRecords(cluster.nowMillis));
    dissemination.runDueTasks();
  }

  public long getCount(String counterName) {
    return counters.getSnapshot().getOrDefault(counterName, 0L);
  }

  public Map<String, TrackState> getLiveTracks() {
    Map<String, TrackState> tracks = new HashMap<>(shownById);
    tracks.values().removeIf(TrackState::dropped);
    return tracks;
  }

  @Override
  public void onTrack(TrackState track) {
    onShown.run();
    TrackState previous = shownById.put(track.id(), track);
    shownAtMillisById.put(track.id(), cluster.nowMillis);
    if (previous == null) {
      return;
    }
    if (track.version() <= previous.version()
        || track.observation().time() < previous.observation().time()) {
      throw new AssertionError("post " + id + " showed " + track + " after " + previous);
    }
    compactedStepCount += track.version() == previous.version() + 1 ? 0 : 1;
  }

  @Override
  public void onUnknownTrackDropped(TrackState tombstone) {
    unknownDroppedIds.add(tombstone.id());
  }

  @Override
  public void onStoredPicture(List<TrackState> tracks) {
    storedPicture = tracks;
  }

  @Override
  public int getLocalPostId() {
    return id;
  }

  @Override
  public Roster getRoster() {
    return cluster.roster;
  }

  @Override
  public Grant getGrant(int shard) {
    return staleGrants.getOrDefault(shard, cluster.shards.get(shard).grant);
  }

  @Override
  public boolean isGrantCurrent(int shard) {
    return !staleGrants.containsKey(shard);
  }

  @Override
  public long getConfirmedUntilMillis(int shard) {
    return isAlive(getGrant(shard).owner()) ? Long.MAX_VALUE : Long.MIN_VALUE;
  }

  @Override
  public boolean isReachable(int postId) {
    return postId == id || cluster.isConnected(id, postId);
  }

  @Override
  public boolean isSuspectedBy(int postId, int observerId) {
    return !cluster.hasPath(observerId, postId);
  }

  @Override
  public boolean isAlive(Incarnation incarnation) {
    return isReachable(incarnation.postId())
        && cluster.getPost(incarnation.postId()).incarnationNumber == incarnation.number();
  }

  @Override
  public boolean isEligible(int postId) {
    FakePost post = cluster.getPost(postId);
    return isReachable(postId) && post.dissemination.isCaughtUp() && !post.isDraining;
  }

  @Override
  public int getLinkKbps(int postId) {
    return cluster.getPost(postId).linkKbps;
  }

  @Override
  public int getLinkDelayMillis(int postId) {
    return cluster.getPost(postId).linkDelayMillis;
  }

  @Override
  public boolean isOverloaded(int postId) {
    return cluster.getPost(postId).isOverloaded;
  }

  @Override
  public boolean takesStreams(int postId) {
    return !cluster.getPost(postId).dissemination.getLogs().isFollowing();
  }

  @Override
  public boolean isRadio(int postId) {
    return getLinkKbps(postId) < 1_000;
  }

  @Override
  public int getRelayId(int postId) {
    return cluster.getPost(postId).dissemination.getRelayId();
  }

  public List<Integer> getRelayAndBackupIds() {
    List<Integer> backupIds = dissemination.getRelaySelector().getBackupIds();
    return List.of(dissemination.getRelayId(), backupIds.get(0), backupIds.get(1));
  }

  @Override
  public List<Integer> getRelayRanking() {
    List<Candidate> candidates =
        cluster.posts.stream()
            .map(
                post ->
                    new Candidate(
                        getHealth(post),
                        isRadio(post.id),
                        post.linkKbps,
                        post.linkDelayMillis,
                        0,
                        "",
                        Set.of(),
                        getRelayId(post.id),
                        "",
                        false))
            .toList();
    ShardDemand shard = new ShardDemand(0, 0, 1, Plan.NO_POST, 0, true);
    return PlacementPolicy.computePlan(
            new ClusterState(candidates, List.of(shard), false, 1, Set.of()))
        .relayRankings()
        .getOrDefault(id, List.of());
  }

  private Candidate.Health getHealth(FakePost post) {
    if (!isReachable(post.id)) return Candidate.Health.UNAVAILABLE;
    if (post.isDraining) return Candidate.Health.DRAINING;
    return isEligible(post.id) ? Candidate.Health.STABLE : Candidate.Health.CATCHING_UP;
  }

  @Override
  public boolean hasQuorumContact() {
    return getRoster().countVoters(this::isReachable) >= getRoster().getQuorumSize();
  }

  @Override
  public long getClusterTimeMillis() {
    return cluster.getWallMillis() + clusterTimeErrorMillis;
  }

  @Override
  public ExpiryTime getExpiryTime() {
    return isClockVerified ? ClusterView.super.getExpiryTime() : ExpiryTime.UNVERIFIED;
  }

  public Replica createEmptyReplica() {
    return new Replica(
        cluster,
        new Counters(),
        cluster.settings,
        this,
        new Replica.Observer() {
          @Override
          public void onChanged(
              ReplicaEntry entry, TrackState state, TrackState previous, long indexBound) {}

          @Override
          public void onMissingFromGeneration(int shard, TrackState state, long indexBound) {}

          @Override
          public void onTombstonesSkipped(int shard) {}
        });
  }

  public boolean hasShown(TrackState state) {
    TrackState shown = shownById.get(state.id());
    return shown != null && shown.version() >= state.version();
  }
}

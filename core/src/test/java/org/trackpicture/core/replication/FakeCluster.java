package org.trackpicture.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.replication.log.LogWriter;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** Real {@link Dissemination} instances over fake links, with scripted ownership. */
public final class FakeCluster implements Clock {
  public static final int SATELLITE_KBPS = 10_000;
  public static final int RADIO_KBPS = 256;
  public static final int SHARD_COUNT = 4;
  public static final long EXPIRY_MILLIS = 60_000;
  public static final long TICK_MILLIS = 10;
  private static final int TAIL_ENTRY_COUNT = 100;

  public final ClusterSettings settings;
  public final List<FakePost> posts = new ArrayList<>();
  public final List<FakeShard> shards;
  public final Set<Integer> isolatedIds = new HashSet<>();

  /** These posts reach only each other. */
  public final Set<Integer> partitionedIds = new HashSet<>();

  public final Set<Set<Integer>> cutPaths = new HashSet<>();

  /** Posts whose messages do not arrive, and which are overdue but not yet suspected. */
  public final Set<Integer> stalledIds = new HashSet<>();

  public Roster roster;
  public long nowMillis = 1;
  public long delayMillis = FakeLinks.DELAY_MILLIS;

  /** Runs before each tick. */
  public Runnable load = () -> {};

  private final Random random = new Random(1);

  /** Starts one post per link rate. No shard has a grant yet. */
  public FakeCluster(int... linkRatesKbps) {
    this(new ShardMap(List.of(), 0, SHARD_COUNT), linkRatesKbps);
  }

  public FakeCluster(ShardMap shardMap, int... linkRatesKbps) {
    settings = new ClusterSettings(Precision.STANDARD, shardMap, EXPIRY_MILLIS, 100_000);
    shards = IntStream.range(0, shardMap.getShardCount()).mapToObj(FakeShard::new).toList();
    List<RosterPost> members = new ArrayList<>();
    for (int id = 0; id < linkRatesKbps.length; id++) {
      members.add(
          new RosterPost(
              id, "post" + id, "", "", linkRatesKbps[id], true, "post" + id, List.of(), false));
      posts.add(new FakePost(this, id, linkRatesKbps[id]));
    }
    roster = new Roster(1, members, List.of());
    posts.forEach(post -> post.startPost(List.of()));
  }

  /** Returns a caught-up cluster in which post 0 owns every shard and post 1 is its standby. */
  public static FakeCluster startWithPair(int... linkRatesKbps) {
    FakeCluster cluster = new FakeCluster(linkRatesKbps);
    cluster.shards.forEach(shard -> cluster.assignPair(shard.shard, 0, 1));
    cluster.runUntil(
        () -> cluster.posts.stream().allMatch(post -> post.dissemination.isCaughtUp()), 5_000);
    return cluster;
  }

  /** As {@link #startWithPair}, with the satellite posts first. */
  public static FakeCluster startWithCounts(int satelliteCount, int radioCount) {
    return startWithPair(createLinkRates(satelliteCount, radioCount));
  }

  public static int[] createLinkRates(int satelliteCount, int radioCount) {
    return IntStream.range(0, satelliteCount + radioCount)
        .map(id -> id < satelliteCount ? SATELLITE_KBPS : RADIO_KBPS)
        .toArray();
  }

  /** Returns a filter for the tracks that {@link #saveReport} creates with {@code idPrefix}. */
  public static TrackFilter createPrefixFilter(String idPrefix) {
    return new TrackFilter(
        0, 0, 800_000, 800_000, TrackFilter.ANY_VALUE_MASK, TrackFilter.ANY_VALUE_MASK, idPrefix);
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public long getWallMillis() {
    return 1_800_000_000_000L + nowMillis;
  }

  public FakePost getPost(int postId) {
    return posts.get(postId);
  }

  public FakeShard getShardOf(String trackId) {
    return shards.get(settings.shardMap().getShard(trackId));
  }

  public boolean isConnected(int firstId, int secondId) {
    return getPost(firstId).isRunning
        && getPost(secondId).isRunning
        && !isolatedIds.contains(firstId)
        && !isolatedIds.contains(secondId)
        && partitionedIds.contains(firstId) == partitionedIds.contains(secondId);
  }

  public boolean hasPath(int firstId, int secondId) {
    return isConnected(firstId, secondId)
        && (cutPaths.isEmpty() || !cutPaths.contains(Set.of(firstId, secondId)));
  }

  /** Decides the next epoch of {@code shard}. The old standby is not told. */
  public void grantShard(int shard, int ownerId, int standbyId) {
    FakeShard state = shards.get(shard);
    state.grant =
        new Grant(
            shard,
            state.grant == null ? 1 : state.grant.epoch() + 1,
            new Incarnation(ownerId, getPost(ownerId).incarnationNumber),
            List.of(new Incarnation(standbyId, getPost(standbyId).incarnationNumber)),
            Generations.getGeneration(state.index),
            Grant.Reason.TAKEOVER);
  }

  public void installShard(int shard) {
    FakeShard state = shards.get(shard);
    LogPosition start = new LogPosition(state.grant.epoch(), state.index);
    state.writer =
        new LogWriter(settings.precision(), start, state.versionFloor, state.tracks.values());
    if (state.position.epoch() > 0 && state.position.index() == state.index) {
      state.tail.add(state.writer.createEpochStart(state.position.epoch()));
      Stream.of(getOwner(state), getStandby(state))
          .forEach(
              member -> member.dissemination.getLogs().addEntries(shard, List.copyOf(state.tail)));
    }
    state.position = start;
    getStandby(state)
        .dissemination
        .installShard(
            shard,
            state.grant.epoch(),
            state.index,
            state.versionFloor,
            List.copyOf(state.tracks.values()));
  }

  /** Stops the old standby, decides the next epoch and installs it. */
  public void assignPair(int shard, int ownerId, int standbyId) {
    if (shards.get(shard).grant != null) {
      getStandby(shards.get(shard)).dissemination.stopPublishing(shard);
    }
    grantShard(shard, ownerId, standbyId);
    installShard(shard);
  }

  /** Moves all shards to two posts that are neither the relay of {@code radio} nor a backup. */
  public void separatePairFromRelays(FakePost radio) {
    runFor(1_000);
    List<Integer> relayIds = radio.getRelayAndBackupIds();
    List<FakePost> others = posts.stream().filter(post -> !relayIds.contains(post.id)).toList();
    shards.forEach(shard -> assignPair(shard.shard, others.get(0).id, others.get(1).id));
  }

  /** Lets the owner encode and forward the sequenced {@code states}, which are not saved yet. */
  public List<LogEntry> appendUpdates(FakeShard shard, List<TrackState> states) {
    List<LogEntry> entries =
        getOwner(shard)
            .dissemination
            .getLogs()
            .appendEntries(
                shard.grant, shard.writer.encodeBatch(shard.index, shard.versionFloor, states));
    shard.position = entries.get(entries.size() - 1).end();
    shard.tail.addAll(entries);
    while (shard.tail.size() > TAIL_ENTRY_COUNT) {
      shard.tail.removeFirst();
    }
    return entries;
  }

  public void saveEntries(FakeShard shard, List<LogEntry> entries) {
    LogReplication logs = getStandby(shard).dissemination.getLogs();
    logs.addEntries(shard.shard, entries);
    assertThat(logs.commitEntries(shard.shard, shard.position)).isTrue();
  }

  private FakePost getOwner(FakeShard shard) {
    return getPost(shard.grant.owner().postId());
  }

  public FakePost getStandby(FakeShard shard) {
    return getPost(shard.grant.standby().postId());
  }

  /** Saves an observation at a random position, which no codec can compress. */
  public TrackState saveReport(String trackId, Domain domain) {
    Observation observation =
        new Observation(
            getWallMillis() / 100,
            random.nextInt(800_000),
            random.nextInt(800_000),
            random.nextInt(999),
            random.nextInt(300),
            random.nextInt(360));
    return saveUpdate(
        trackId, observation, new Attributes(domain, Affiliation.FRIEND, "", null, null), false);
  }

  public TrackState saveReport(String trackId) {
    return saveReport(trackId, Domain.LAND);
  }

  public void saveReports(String idPrefix, int trackCount) {
    IntStream.range(0, trackCount).forEach(index -> saveReport(idPrefix + index));
  }

  public TrackState saveDrop(String trackId) {
    TrackState state = getShardOf(trackId).tracks.get(trackId);
    return saveUpdate(trackId, state.observation(), state.attributes(), true);
  }

  public TrackState saveUpdate(
      String trackId, Observation observation, Attributes attributes, boolean isDropped) {
    FakeShard shard = getShardOf(trackId);
    TrackState state = shard.sequenceUpdate(trackId, observation, attributes, isDropped);
    saveEntries(shard, appendUpdates(shard, List.of(state)));
    return state;
  }

  /** Returns the least observation age at which a tombstone can be collected. */
  public long getTombstoneRetentionMillis() {
    return 2 * settings.expiryMillis();
  }

  /** Collects the tombstones of {@code shard} that are past retention and publishes the floor. */
  public void collectTombstones(FakeShard shard) {
    shard.collectTombstones((getWallMillis() - getTombstoneRetentionMillis()) / 100);
    if (shard.index > shard.position.index()) {
      saveEntries(shard, appendUpdates(shard, List.of()));
    }
  }

  public void restartPost(int postId, List<byte[]> storedRecords) {
    getPost(postId).startPost(storedRecords);
    for (FakePost peer : posts) {
      if (peer.id != postId) {
        peer.links.endSession(postId);
      }
    }
  }

  public void runFor(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis;
        nowMillis < endMillis;
        nowMillis += TICK_MILLIS) {
      load.run();
      posts.forEach(post -> post.links.deliverMessages());
      posts.stream().filter(post -> post.isRunning).forEach(FakePost::runDueTasks);
    }
  }

  public void runUntil(BooleanSupplier condition, long timeoutMillis) {
    runWhileFalse(condition, timeoutMillis);
    assertThat(condition.getAsBoolean())
        .as("condition within %d simulated ms", timeoutMillis)
        .isTrue();
  }

  private void runWhileFalse(BooleanSupplier condition, long timeoutMillis) {
    for (long endMillis = nowMillis + timeoutMillis;
        nowMillis < endMillis && !condition.getAsBoolean(); ) {
      runFor(5 * TICK_MILLIS);
    }
  }

  public Map<String, TrackState> getSavedTracks() {
    Map<String, TrackState> tracks = new HashMap<>();
    shards.forEach(shard -> tracks.putAll(shard.tracks));
    tracks.values().removeIf(TrackState::dropped);
    return tracks;
  }

  /** Also requires that no post has found a malformed message or a wrong digest. */
  public void stopLoadAndConverge(long timeoutMillis) {
    load = () -> {};
    runUntilConverged(timeoutMillis);
    assertThat(posts)
        .allMatch(post -> post.getCount("picture_malformed_messages") == 0)
        .allMatch(post -> post.getCount("picture_digest_mismatches") == 0);
  }

  /** Runs until every running, connected post shows exactly the saved live tracks. */
  public void runUntilConverged(long timeoutMillis) {
    Map<String, TrackState> expected = getSavedTracks();
    List<FakePost> pendingPosts = new ArrayList<>(posts);
    pendingPosts.removeIf(post -> !isConnected(post.id, post.id));
    runWhileFalse(
        () -> {
          pendingPosts.removeIf(
              post ->
                  post.shownById.size() >= expected.size()
                      && post.getLiveTracks().equals(expected));
          return pendingPosts.isEmpty();
        },
        timeoutMillis);
    for (FakePost post : pendingPosts) {
      assertThat(post.getLiveTracks())
          .as("post %d with %s", post.id, post.dissemination.getStatus())
          .containsExactlyInAnyOrderEntriesOf(expected);
    }
  }
}

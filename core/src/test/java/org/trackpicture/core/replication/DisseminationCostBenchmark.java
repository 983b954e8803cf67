package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * Measures the processor time of one post's {@link Dissemination}, without the link layer. Every
 * satellite post publishes an equal share of the shards. Post 0 subscribes to all of them, and the
 * others only to the shards of post 0. Radios choose post 0 as their relay.
 *
 * <p>Arguments: satellite count, radio count, track count, updates per second, seconds.
 */
public final class DisseminationCostBenchmark implements PictureListener {
  private static final int SHARDS_PER_POST = 5;
  private static final int REPORT_INTERVAL_MILLIS = 10_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final FakeCluster cluster;
  private final FakePost measured;
  private final TrackState[] tracks;
  private final int[] shardsByTrack;
  private long receiveNanos;
  private long sendNanos;
  private long shownCount;

  private DisseminationCostBenchmark(int satelliteCount, int radioCount, int trackCount) {
    int[] ratesKbps = FakeCluster.createLinkRates(satelliteCount, radioCount);
    cluster =
        new FakeCluster(new ShardMap(List.of(), 0, SHARDS_PER_POST * satelliteCount), ratesKbps);
    cluster.delayMillis = 300;
    measured = cluster.getPost(0);
    for (FakePost post : cluster.posts) {
      post.dissemination =
          new Dissemination(
              cluster,
              Background.INLINE,
              random,
              post.counters,
              cluster.settings,
              post,
              post.links,
              this,
              request -> {},
              List.of());
      // A radio watches about 1% of the tracks.
      if (post.isRadio(post.id)) {
        int anyValue = TrackFilter.ANY_VALUE_MASK;
        post.dissemination.setWatchedFilters(
            List.of(new TrackFilter(0, 0, 8_000, 8_000, anyValue, anyValue, "")));
      }
    }
    for (FakeShard shard : cluster.shards) {
      int standbyId = shard.shard % satelliteCount;
      cluster.assignPair(shard.shard, (standbyId + 1) % satelliteCount, standbyId);
      for (int id = 1; id < satelliteCount && standbyId != 0; id++) {
        cluster.getPost(id).staleGrants.put(shard.shard, id == standbyId ? shard.grant : null);
      }
    }
    tracks = new TrackState[trackCount];
    Arrays.setAll(tracks, this::createTrack);
    shardsByTrack = new int[trackCount];
    Arrays.setAll(shardsByTrack, index -> cluster.getShardOf(tracks[index].id()).shard);
  }

  public static void main(String[] arguments) {
    int[] values = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    DisseminationCostBenchmark benchmark =
        new DisseminationCostBenchmark(values[0], values[1], values[2]);
    benchmark.cluster.runFor(5_000);
    for (int millis = 0; millis < values[4] * 1_000; millis += REPORT_INTERVAL_MILLIS) {
      benchmark.measureInterval(values[3]);
    }
  }

  private TrackState createTrack(int index) {
    return new TrackState(
        "track" + index,
        0,
        1,
        0,
        new Observation(
            cluster.getWallMillis() / 100,
            random.nextInt(80_000),
            random.nextInt(80_000),
            Observation.UNKNOWN,
            random.nextInt(3),
            random.nextInt(360)),
        new Attributes(Domain.LAND, Affiliation.FRIEND, "", null, null),
        false);
  }

  private void measureInterval(int updatesPerSecond) {
    receiveNanos = 0;
    sendNanos = 0;
    shownCount = 0;
    measured.receivedByteCount = 0;
    for (int millis = 0; millis < REPORT_INTERVAL_MILLIS; millis += (int) FakeCluster.TICK_MILLIS) {
      publishUpdates((int) (updatesPerSecond * FakeCluster.TICK_MILLIS / 1_000));
      measured.links.deliverMessages();
      List<FakePost> peers = cluster.posts.subList(1, cluster.posts.size());
      peers.forEach(peer -> peer.dissemination.runDueTasks());
      long startNanos = System.nanoTime();
      peers.forEach(peer -> peer.links.deliverMessages());
      long receivedNanos = System.nanoTime();
      measured.dissemination.runDueTasks();
      receiveNanos += receivedNanos - startNanos;
      sendNanos += System.nanoTime() - receivedNanos;
      cluster.nowMillis += FakeCluster.TICK_MILLIS;
    }
    System.out.printf(
        "cores: receive %.3f, publish and poll %.3f; received %d kbit/s; lag %d ms; shown %d%n",
        receiveNanos / 1e6 / REPORT_INTERVAL_MILLIS,
        sendNanos / 1e6 / REPORT_INTERVAL_MILLIS,
        measured.receivedByteCount * 8 / REPORT_INTERVAL_MILLIS,
        measured.dissemination.getStatus().lagMillis(),
        shownCount);
  }

  private void publishUpdates(int updateCount) {
    List<List<TrackState>> updatesByShard = new ArrayList<>();
    cluster.shards.forEach(shard -> updatesByShard.add(new ArrayList<>()));
    for (int count = 0; count < updateCount; count++) {
      int index = random.nextInt(tracks.length);
      tracks[index] = moveTrack(tracks[index]);
      updatesByShard.get(shardsByTrack[index]).add(tracks[index]);
    }
    for (FakeShard shard : cluster.shards) {
      List<TrackState> updates = updatesByShard.get(shard.shard);
      if (updates.isEmpty()) {
        continue;
      }
      shard.index += updates.size();
      List<LogEntry> entries = cluster.appendUpdates(shard, updates);
      FakePost standby = cluster.getStandby(shard);
      long startNanos = System.nanoTime();
      cluster.saveEntries(shard, entries);
      sendNanos += standby == measured ? System.nanoTime() - startNanos : 0;
    }
  }

  private TrackState moveTrack(TrackState track) {
    Observation last = track.observation();
    return new TrackState(
        track.id(),
        track.version() + 1,
        track.epoch(),
        track.ownerId(),
        new Observation(
            Math.max(last.time() + 1, cluster.getWallMillis() / 100),
            last.latitude() + random.nextInt(-1, 2),
            last.longitude() + random.nextInt(-1, 2),
            last.altitude(),
            last.speed(),
            last.course()),
        track.attributes(),
        false);
  }

  @Override
  public void onTrack(TrackState track) {
    shownCount++;
  }

  @Override
  public void onStoredPicture(List<TrackState> storedTracks) {}
}

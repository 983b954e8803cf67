package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.lab.load.LoadPost;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.load.LoadSettings;
import org.trackpicture.lab.load.ReportGenerator;

/**
 * A simulated cluster with the default shard map under the lab's report generator. It measures lag
 * and counts results. Invariants that keep the whole history are off, so that millions of reports
 * fit in memory.
 */
final class LoadedCluster {
  private static final int SUBMIT_INTERVAL_MILLIS = 20;
  private static final int POLL_INTERVAL_MILLIS = 10;
  private static final int START_TIMEOUT_MILLIS = 120_000;

  /** Counts of the results that one post has given. */
  static final class ResultCounts {
    /** Saved or superseded. */
    long acceptedCount;

    long overloadedCount;
    long otherRefusedCount;
    long unknownCount;
    final Set<Integer> failedShards = new TreeSet<>();

    long getTotalCount() {
      return acceptedCount + overloadedCount + otherRefusedCount + unknownCount;
    }

    private void addResult(int shard, Result result) {
      if (result instanceof Result.Unknown || result instanceof Result.Refused)
        failedShards.add(shard);
      if (result instanceof Result.Unknown) unknownCount++;
      else if (!(result instanceof Result.Refused refused)) acceptedCount++;
      else if (refused.reason() == RefusalReason.OVERLOADED) overloadedCount++;
      else otherRefusedCount++;
    }
  }

  final SimulatedCluster cluster;
  final LagMeter lagMeter;
  private final Map<Integer, ResultCounts> resultCountsByPostId = new HashMap<>();

  /** Starts the posts, waits until all have caught up, and starts the load. */
  LoadedCluster(
      List<LinkClass> linkClasses,
      Precision precision,
      int trackCount,
      int reportsPerSecond,
      long seed) {
    this(
        linkClasses,
        precision,
        trackCount,
        reportsPerSecond,
        ClusterSettings.DEFAULT_STANDBY_COUNT,
        seed);
  }

  LoadedCluster(
      List<LinkClass> linkClasses,
      Precision precision,
      int trackCount,
      int reportsPerSecond,
      int standbyCount,
      long seed) {
    this(
        linkClasses,
        precision,
        trackCount,
        reportsPerSecond,
        standbyCount,
        UnaryOperator.identity(),
        seed);
  }

  /** {@code postEditor} can change each post of the first roster. */
  LoadedCluster(
      List<LinkClass> linkClasses,
      Precision precision,
      int trackCount,
      int reportsPerSecond,
      int standbyCount,
      UnaryOperator<RosterPost> postEditor,
      long seed) {
    int postCount = linkClasses.size();
    List<LoadPost> posts =
        IntStream.range(0, postCount)
            .mapToObj(
                id ->
                    new LoadPost(
                        ClusterLayout.getPostName(id),
                        linkClasses.get(id) == LinkClass.RADIO
                            || linkClasses.get(id).kbps < LinkClass.RADIO.kbps))
            .toList();
    ClusterLayout layout =
        ClusterLayout.createProduction(linkClasses, postCount, POLL_INTERVAL_MILLIS, 20_000)
            .withStandbyCount(standbyCount);
    ClusterSettings defaults = layout.createSettings();
    cluster =
        new SimulatedCluster(
            layout,
            new ClusterSettings(
                precision,
                defaults.shardMap(),
                defaults.expiryMillis(),
                defaults.maxTracksPerShard(),
                defaults.standbyCount()),
            new Roster(
                1, layout.createRoster().posts().stream().map(postEditor).toList(), List.of()),
            seed,
            null);
    lagMeter = new LagMeter(cluster.scheduler, postCount);
    cluster.invariants.clear();
    cluster.invariants.addAll(List.of(new SingleDecision(), new MonotonicPicture(), lagMeter));
    cluster.getMachines().forEach(Machine::startProcess);
    if (!cluster.scheduler.runUntil(this::showsAllShards, 500, START_TIMEOUT_MILLIS)) {
      throw new Violation(
          "Convergence", postCount + " posts did not start within " + START_TIMEOUT_MILLIS + " ms");
    }
    submitDueReports(
        new ReportGenerator(LoadSettings.create(seed, posts, trackCount, reportsPerSecond)),
        UnaryOperator.identity(),
        cluster.scheduler.getMillis());
  }

  /** Starts a further load at the first post, all in one of its home shards. Returns that shard. */
  int addBusyShard(int trackCount, int reportsPerSecond, long seed) {
    ShardMap shardMap = cluster.settings.shardMap();
    String postName = ClusterLayout.getPostName(0);
    int shard = shardMap.getShard(postName + "/busy");
    Iterator<String> unusedIds =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> postName + "/busy" + index)
            .filter(trackId -> shardMap.getShard(trackId) == shard)
            .iterator();
    Map<String, String> idsByGeneratedId = new HashMap<>();
    submitDueReports(
        new ReportGenerator(
            LoadSettings.create(
                seed, List.of(new LoadPost(postName, false)), trackCount, reportsPerSecond)),
        trackId -> idsByGeneratedId.computeIfAbsent(trackId, unused -> unusedIds.next()),
        cluster.scheduler.getMillis());
    return shard;
  }

  static PostStatus getStatus(Machine machine) {
    return machine.getProcess().getPost().getStatus();
  }

  /** Returns the newest grant of every shard. */
  List<Grant> getGrants() {
    return IntStream.range(0, cluster.getShardCount()).mapToObj(cluster::getGrant).toList();
  }

  /** Returns the results of {@code machine} since {@link #startWindow}. */
  ResultCounts getResultCounts(Machine machine) {
    return resultCountsByPostId.computeIfAbsent(machine.postId, unused -> new ResultCounts());
  }

  /** Resets the result counts, and measures the lag of the next {@code durationMillis}. */
  void startWindow(long durationMillis) {
    resultCountsByPostId.clear();
    lagMeter.startWindow(durationMillis);
  }

  void runForMillis(long durationMillis) {
    cluster.scheduler.runForMillis(durationMillis);
  }

  private boolean showsAllShards() {
    return cluster.getMachines().stream()
        .flatMap(machine -> getStatus(machine).picture().shards().stream())
        .noneMatch(PictureStatus.Shard::withheld);
  }

  private void submitDueReports(
      ReportGenerator generator, UnaryOperator<String> idMapper, long loadStartMillis) {
    long elapsedMillis = cluster.scheduler.getMillis() - loadStartMillis;
    long startWallMillis = cluster.scheduler.getTrueWallMillis() - elapsedMillis;
    Map<Integer, List<Request>> requestsByPostId = new TreeMap<>();
    while (generator.peekSubmitMillis() <= elapsedMillis) {
      LoadReport report = generator.next();
      requestsByPostId
          .computeIfAbsent(report.postIndex(), unused -> new ArrayList<>())
          .add(
              report
                  .withTrackId(idMapper.apply(report.trackId()))
                  .toRequest(cluster.settings.precision(), startWallMillis));
    }
    requestsByPostId.forEach(
        (postId, requests) -> submitRequests(cluster.getMachine(postId), requests));
    cluster.scheduler.scheduleAfterMillis(
        SUBMIT_INTERVAL_MILLIS, () -> submitDueReports(generator, idMapper, loadStartMillis));
  }

  private void submitRequests(Machine machine, List<Request> requests) {
    if (machine.isUp()) {
      machine
          .getProcess()
          .submitRequests(
              requests,
              results -> {
                for (int index = 0; index < results.size(); index++) {
                  int shard = cluster.settings.shardMap().getShard(requests.get(index).trackId());
                  getResultCounts(machine).addResult(shard, results.get(index));
                }
              });
    }
  }
}

package org.trackpicture.lab.simulator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShardMap;

/** Sensors and operators that submit to random running posts. Every report and label is unique. */
final class Workload {
  private static final int TRACKS_PER_SHARD = 3;

  /**
   * The track of each shard that gets every kind of request. It is at rest, so rounding moves
   * nothing.
   */
  private static final int MIXED_TRACK_INDEX = -1;

  /** These lie below, near and far above the short expiry times of {@link ClusterLayout}. */
  private static final int[] VALIDITIES_SECONDS = {1, 15, 40, 3_600};

  private static final String SENSOR = "sensor";
  private static final Accuracy COARSE_ACCURACY =
      new Accuracy(100, Double.NaN, Double.NaN, Double.NaN);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Deque<Submission> operationsToRetry = new ArrayDeque<>();
  private final Map<List<Integer>, String> trackIdsByShardAndIndex = new HashMap<>();
  private int serialNumber;
  private int runNumber;
  private int bulkTrackCount;
  private boolean variesQuality;
  private boolean isRunning;

  Workload(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.splitRandom();
  }

  /** Submits a small batch about every {@code meanIntervalMillis} until {@link #stopLoad}. */
  void startLoad(int meanIntervalMillis) {
    isRunning = true;
    scheduleBatch(++runNumber, meanIntervalMillis);
  }

  void setBulkTrackCount(int bulkTrackCount) {
    this.bulkTrackCount = bulkTrackCount;
  }

  /** Gives each report a random validity, and sends some alerts without a position fix. */
  void enableVariedQuality() {
    variesQuality = true;
  }

  boolean isRunning() {
    return isRunning;
  }

  void stopLoad() {
    isRunning = false;
    runNumber++;
  }

  private void scheduleBatch(int scheduledRunNumber, int meanIntervalMillis) {
    cluster.scheduler.scheduleAfterMillis(
        random.nextInt(1, 2 * meanIntervalMillis),
        () -> {
          if (scheduledRunNumber == runNumber) {
            submitBatch();
            scheduleBatch(scheduledRunNumber, meanIntervalMillis);
          }
        });
  }

  private void submitBatch() {
    Machine machine = cluster.getMachine(random.nextInt(cluster.getPostCount()));
    if (!machine.isRunning()) return;
    List<Request> requests = new ArrayList<>();
    for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--)
      requests.add(createRequest());
    if (random.nextInt(2) == 0) requests.add(createMixedRequest());
    if (bulkTrackCount > 0 && random.nextInt(8) == 0) addBulkReports(requests);
    Submission oldest = operationsToRetry.peek();
    if (oldest != null && cluster.scheduler.getMillis() - oldest.submittedAtMillis > 1000)
      requests.add(operationsToRetry.remove().request);
    for (Submission submission : cluster.submitRequests(machine, requests)) {
      if (isRepeatable(submission.request) && random.nextInt(3) == 0)
        operationsToRetry.add(submission);
    }
  }

  /** Adds enough reports of one shard to span several frames and to make a radio compact them. */
  private void addBulkReports(List<Request> requests) {
    int shard = random.nextInt(2);
    for (int index = random.nextInt(bulkTrackCount); index < bulkTrackCount; index++)
      requests.add(createReport(getTrackId(shard, TRACKS_PER_SHARD + 1 + index), 0));
  }

  private Request createRequest() {
    // The highest index is rare, so that its tracks expire when the expiry time is short.
    int trackIndex =
        random.nextInt(12) == 0 ? TRACKS_PER_SHARD - 1 : random.nextInt(TRACKS_PER_SHARD - 1);
    String trackId = getTrackId(random.nextInt(cluster.getShardCount()), trackIndex);
    int serial = ++serialNumber;
    return switch (random.nextInt(40)) {
      case 0, 1, 2 ->
          new Request.Amendment(
              trackId, serial, createOrigin(), false, null, true, "operator" + serial);
      case 3 ->
          new Request.Naming(trackId, "", "name" + serial, cluster.scheduler.getTrueWallMillis());
      case 4, 5 -> new Request.Drop(trackId, serial, createOrigin());
      case 6, 7 -> createReport(trackId, -random.nextInt(20_000));
      case 8 -> createReport(trackId, random.nextInt(4) == 0 ? 60_000 : 500);
      default -> createReport(trackId, 0);
    };
  }

  /** Returns whether the workload can submit {@code request} again, at any post. */
  static boolean isRepeatable(Request request) {
    return !(request instanceof Request.Report report) || report.source().equals(SENSOR);
  }

  static boolean isCoarse(Request request) {
    return request instanceof Request.Report report
        && report.quality().accuracy().equals(COARSE_ACCURACY);
  }

  /** Returns a request of any kind. Every third one is dated as if it had been delayed. */
  private Request createMixedRequest() {
    String trackId =
        getTrackId(random.nextInt(Math.min(2, cluster.getShardCount())), MIXED_TRACK_INDEX);
    int serial = ++serialNumber;
    long timeMillis =
        cluster.scheduler.getTrueWallMillis()
            - (random.nextInt(3) == 0 ? random.nextInt(15_000) : 0);
    Origin origin = new Origin("operator", timeMillis);
    // An owner stores the key only of a request whose time is uncertain.
    long uncertaintyMillis = serial % 2;
    Observation observation =
        new Observation(cluster.settings.precision().toTime(timeMillis), 500_000, 0, serial, 0, 0);
    Description description = new Description(Domain.SEA, null, "report" + serial, "a-u-S");
    return switch (random.nextInt(12)) {
      case 0 ->
          new Request.Amendment(
              trackId, serial, origin, uncertaintyMillis, false, null, true, "operator" + serial);
      case 1 ->
          new Request.Naming(
              trackId, serial, new Origin(SENSOR, timeMillis), uncertaintyMillis, "name" + serial);
      case 2 -> new Request.Drop(trackId, serial, origin, uncertaintyMillis);
      case 3 ->
          new Request.ManualEntry(
              serial,
              origin,
              uncertaintyMillis,
              new Request.Report(
                  trackId,
                  observation,
                  "manual entry",
                  Description.NONE,
                  createQuality(Accuracy.NONE, Domain.SEA).withUnlimitedReach()));
      case 4, 5 -> new Request.Withdrawal(trackId, SENSOR, timeMillis, random.nextInt(4) == 0);
      case 6, 7 ->
          new Request.Report(
              trackId,
              variesQuality && random.nextBoolean()
                  ? new Observation(observation.time(), 0, 0, serial, 0, 0)
                  : observation,
              SENSOR,
              new Description(null, null, null, "b-a-o-tbl"),
              new Quality(Accuracy.NONE, selectValiditySeconds(1), false));
      case 8, 9 ->
          new Request.Report(
              trackId,
              observation,
              SENSOR,
              description,
              createQuality(COARSE_ACCURACY, Domain.SEA));
      default ->
          new Request.Report(
              trackId, observation, SENSOR, description, createQuality(Accuracy.NONE, Domain.SEA));
    };
  }

  /** Returns the origin of a decision that an operator makes now. */
  Origin createOrigin() {
    return new Origin("operator", cluster.scheduler.getTrueWallMillis());
  }

  /** Returns a unique report that is dated {@code offsetMillis} after the true time. */
  Request.Report createReport(String trackId, long offsetMillis) {
    int serial = ++serialNumber;
    long time =
        cluster.settings.precision().toTime(cluster.scheduler.getTrueWallMillis() + offsetMillis);
    return new Request.Report(
        trackId,
        // The altitude makes the report unique, and all positions are within reach of each other.
        new Observation(time, 500_000 + random.nextInt(1000) / 2, serial % 500, serial, 100, 900),
        "",
        new Description(Domain.AIR, Affiliation.FRIEND, null, null),
        createQuality(Accuracy.NONE, Domain.AIR));
  }

  /** States a validity if the default one of {@code domain} would outlast the expiry time. */
  private Quality createQuality(Accuracy accuracy, Domain domain) {
    long expiryMillis = cluster.settings.expiryMillis();
    return new Quality(
        accuracy,
        selectValiditySeconds(
            expiryMillis < domain.getStaleAfterMillis() ? (int) (expiryMillis / 1000) : 0),
        false);
  }

  private int selectValiditySeconds(int defaultSeconds) {
    return variesQuality && random.nextBoolean()
        ? VALIDITIES_SECONDS[random.nextInt(VALIDITIES_SECONDS.length)]
        : defaultSeconds;
  }

  Submission submitReport(Machine machine, String trackId) {
    return cluster.submitRequests(machine, List.of(createReport(trackId, 0))).get(0);
  }

  /** Returns the id of a track of {@code shard} that no random request uses. */
  String getProbeTrackId(int shard) {
    return getTrackId(shard, TRACKS_PER_SHARD);
  }

  /** Returns a distinct id in {@code shard} for each {@code trackIndex}. */
  String getTrackId(int shard, int trackIndex) {
    return trackIdsByShardAndIndex.computeIfAbsent(
        List.of(shard, trackIndex),
        unused -> {
          ShardMap shardMap = cluster.settings.shardMap();
          String homeName = shardMap.getHomeName(shard);
          String prefix = (homeName == null ? "pool:" : homeName + "/") + trackIndex + "-";
          int suffix = 0;
          while (shardMap.getShard(prefix + suffix) != shard) suffix++;
          return prefix + suffix;
        });
  }
}

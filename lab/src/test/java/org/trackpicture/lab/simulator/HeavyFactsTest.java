package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.testing.ExpectedFailure;

/** Loads whose facts take many more bytes than their positions. */
class HeavyFactsTest {
  private static final int SCAN_MILLIS = 4_000;
  private static final int STEP_MILLIS = 100;

  private final SplittableRandom random = new SplittableRandom(1);
  private ScriptedCluster script;

  @Test
  void doubleLossStallsAShardWithThreeSensorsPerTrackForUnderFiveSeconds() {
    startCluster(ScriptedCluster.createSatellites(5, 1));
    assertThat(reportFromSensors(script.owner, 50_000, 3))
        .filteredOn(result -> result instanceof Result.Refused || result instanceof Result.Unknown)
        .isEmpty();

    script.owner.crashProcess();
    script.standby.crashProcess();

    assertThat(StallMeter.measureMaxStallMillis(script.cluster, script.others.get(0), 12_000))
        .isLessThan(5_000);
  }

  @Test
  void radioBecomesTheStandbyOfFiveThousandTracksWithThreeSensorsInUnderFiveSeconds() {
    assertThat(measureStallWithRadio(5_000)).isLessThan(5_000);
  }

  @Test
  @ExpectedFailure(bug = "several-sources-delay-takeover", message = "stall with a radio")
  void radioBecomesTheStandbyOfAWholePictureWithThreeSensors() {
    assertThat(measureStallWithRadio(60_000)).as("stall with a radio").isLessThan(5_000);
  }

  private long measureStallWithRadio(int trackCount) {
    List<LinkClass> links = List.of(LinkClass.SATELLITE, LinkClass.SATELLITE, LinkClass.RADIO);
    startCluster(new ScriptedCluster(links, ClusterLayout.DEFAULT_EXPIRY_MILLIS, 1));
    reportFromSensors(script.owner, trackCount, 3);
    script.runForMillis(60_000);

    script.owner.crashProcess();

    return StallMeter.measureMaxStallMillis(script.cluster, script.standby, 30_000);
  }

  @Test
  void furtherSourcesAreRefusedAtEveryOwnerOnceTheSmallestHeapIsFull() {
    startCluster(ScriptedCluster.createSatellites(5, 1));
    script.others.get(0).getProcess().getPost().setMaxTrackCount(5_000);
    script.runForMillis(2_000);

    List<Result> results = reportFromSensors(script.owner, 2_000, 6);

    assertThat(results.subList(0, 2_000)).allMatch(Result.Saved.class::isInstance);
    assertThat(results.subList(6_000, 12_000)).allMatch(Result.Refused.class::isInstance);
    String otherShardsId = script.workload.getTrackId(script.cluster.getShardCount() - 1, 100);
    assertThat(script.awaitResult(script.workload.submitReport(script.standby, otherShardsId)))
        .isInstanceOf(Result.Refused.class);
  }

  /** Each alert has another detail, so no form of a repetition can make it small. */
  @Test
  void radioRefusesAlertsBeyondItsLinkAndKeepsSavingDecisions() {
    startCluster(ScriptedCluster.createWithRadio(1));
    Machine radio = script.cluster.getMachine(4);
    int shard = script.cluster.getShardCount() - 1;
    while (script.cluster.getGrant(shard).owner().postId() != radio.postId) {
      shard--;
    }
    String amendedId = script.workload.getTrackId(shard, 99);
    script.awaitResult(script.workload.submitReport(radio, amendedId));
    List<Result> alertResults = new ArrayList<>();
    List<Result> decisionResults = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      List<Request> alerts = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        alerts.add(createAlert(script.workload.getTrackId(shard, 100 + (8 * step + index) % 40)));
      }
      submitRequests(radio, alerts, alertResults);
      if (step % 10 == 0) {
        Request amendment =
            new Request.Amendment(
                amendedId, step, script.workload.createOrigin(), false, null, true, "label" + step);
        submitRequests(radio, List.of(amendment), decisionResults);
      }
      script.runForMillis(STEP_MILLIS);
    }
    script.runForMillis(5_000);

    assertThat(decisionResults).hasSize(30).allMatch(Result.Saved.class::isInstance);
    assertThat(alertResults)
        .anyMatch(Result.Refused.class::isInstance)
        .noneMatch(Result.Unknown.class::isInstance);
  }

  private Request createAlert(String trackId) {
    StringBuilder detail = new StringBuilder("<remarks>");
    random.ints(300, 'a', 'z').forEach(detail::appendCodePoint);
    return new Request.Report(
        trackId,
        script.workload.createReport(trackId, 0).observation(),
        "beacon",
        new Description(null, null, null, "b-a-o-tbl"),
        new Quality(Accuracy.NONE, 86_400, false, false, detail + "</remarks>"));
  }

  private void startCluster(ScriptedCluster newScript) {
    script = newScript;
    // The loads bypass the simulator's record of submissions.
    script.cluster.invariants.removeIf(OverloadTest::needsHistory);
  }

  /** Each sensor reports every track once, at a random time of its scan. */
  private List<Result> reportFromSensors(Machine ingress, int trackCount, int sensorCount) {
    List<Result> results = new ArrayList<>();
    int stepCount = SCAN_MILLIS / STEP_MILLIS;
    for (int sensor = 0; sensor < sensorCount; sensor++) {
      for (int step = 0; step < stepCount; step++) {
        List<Request> reports = new ArrayList<>();
        for (int index = step; index < trackCount; index += stepCount) {
          reports.add(createReport(index, sensor));
        }
        submitRequests(ingress, reports, results);
        script.runForMillis(STEP_MILLIS);
      }
      script.runForMillis(5_000);
    }
    return results;
  }

  /** The further sensors are less accurate, so they never move the track. */
  private Request createReport(int index, int sensor) {
    long timeMillis = script.cluster.scheduler.getTrueWallMillis() - random.nextInt(SCAN_MILLIS);
    return new Request.Report(
        script.workload.getTrackId(ScriptedCluster.SHARD, 1_000 + index),
        new Observation(
            script.cluster.settings.precision().toTime(timeMillis), 500_000, index, 0, 0, 0),
        "sensor" + sensor,
        new Description(Domain.SEA, Affiliation.NEUTRAL, "VESSEL " + index, null),
        new Quality(
            new Accuracy(sensor == 0 ? 10 : 500, Double.NaN, Double.NaN, Double.NaN), 0, false));
  }

  private static void submitRequests(
      Machine ingress, List<Request> requests, List<Result> results) {
    ingress.getProcess().getPost().submitRequests("client", 0, requests, results::addAll);
  }
}

package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.RADIO;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.lab.history.Limits;

/** Planned moves of large or busy shards to a radio. All times are simulated. */
class PlannedMoveTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          ClusterLayout.createProduction(List.of(SATELLITE, SATELLITE, RADIO), 3, 10, 20_000), 1);
  private final Machine ingress = script.cluster.getMachine(1);
  private final Machine radio = script.cluster.getMachine(2);

  @ParameterizedTest
  @ValueSource(ints = {8_000, 24_000})
  void homeShardsReturnToARadioOnceWithoutAStall(int trackCount) {
    script.isolateMachines(radio);
    script.runForMillis(8_000);
    saveTracks(createTrackIds("p2/", trackCount));
    List<Grant> outageGrants = getHomeGrants();

    script.cluster.network.removeAllCuts();

    assertThat(StallMeter.measureMaxStallMillis(script.cluster, ingress, 90_000))
        .isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
    for (Grant previous : outageGrants) {
      Grant grant = script.cluster.getGrant(previous.shard());
      assertThat(grant.owner().postId()).isEqualTo(radio.postId);
      assertThat(grant.epoch()).isEqualTo(previous.epoch() + 1);
    }
    script.healAndConverge();
  }

  @Test
  void drainMakesARadioTheStandbyWithoutAStall() {
    saveTracks(createTrackIds("pool:", 20_000));
    Machine drained = script.cluster.getMachine(0);
    script.workload.startLoad(100);

    drained.getProcess().getPost().setDraining(true);

    assertThat(StallMeter.measureMaxStallMillis(script.cluster, ingress, 50_000))
        .isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
    assertThat(drained.getProcess().getPost().holdsRole()).isFalse();
    // Only the radio's copies survive.
    ingress.crashProcess();
    script.healAndConverge(ingress);
  }

  @Test
  void homeShardsStayElsewhereWhileTheirReportsExceedTheLinkOfTheRadio() {
    script.cluster.invariants.clear();
    List<String> trackIds = createTrackIds("p2/", 3_000);
    script.isolateMachines(radio);
    submitLoad(ingress, trackIds, 20);
    script.cluster.network.removeAllCuts();
    submitLoad(ingress, trackIds, 40);

    assertThat(submitLoad(ingress, trackIds, 10)).as("failed reports").isZero();
  }

  @Test
  void busyHomeShardsReturnToTheRadioThatReceivesTheirReports() {
    script.cluster.invariants.clear();
    List<String> trackIds = createTrackIds("p2/", 2_000);
    script.isolateForMillis(radio, 8_000);
    radio.getProcess().getPost().setDraining(true);
    submitLoad(radio, trackIds, 40);

    radio.getProcess().getPost().setDraining(false);
    submitLoad(radio, trackIds, 40);

    assertThat(getHomeGrants()).allMatch(grant -> grant.owner().postId() == radio.postId);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 2_000, 3_000, 4_000, 5_000})
  void restartOfTheRadioDuringADrainLosesNothing(int delayMillis) {
    saveTracks(createTrackIds("p0/", 2_000));
    script.workload.startLoad(50);
    script.cluster.getMachine(0).getProcess().getPost().setDraining(true);
    script.runForMillis(delayMillis);

    radio.crashProcess();
    radio.startProcess();

    script.runUntil(
        "the drain ends", () -> !script.cluster.getMachine(0).getProcess().getPost().holdsRole());
    script.runForMillis(3_000);
    ingress.crashProcess();
    script.healAndConverge(ingress);
  }

  /** Reports each track once a second, and returns the number of refused and unknown reports. */
  private long submitLoad(Machine machine, List<String> trackIds, int durationSeconds) {
    List<Result> results = new ArrayList<>();
    int batchSize = trackIds.size() / 10;
    for (int step = 0; step < 10 * durationSeconds; step++) {
      int startIndex = step % 10 * batchSize;
      machine
          .getProcess()
          .submitRequests(
              createReports(trackIds.subList(startIndex, startIndex + batchSize)), results::addAll);
      script.runForMillis(100);
    }
    return results.stream()
        .filter(result -> result instanceof Result.Refused || result instanceof Result.Unknown)
        .count();
  }

  private List<Grant> getHomeGrants() {
    return IntStream.range(0, script.cluster.getShardCount())
        .filter(shard -> script.cluster.settings.shardMap().isHomeShard(shard, "p2"))
        .mapToObj(script.cluster::getGrant)
        .toList();
  }

  private static List<String> createTrackIds(String prefix, int trackCount) {
    SplittableRandom random = new SplittableRandom(1);
    return Stream.generate(() -> prefix + new UUID(random.nextLong(), random.nextLong()))
        .limit(trackCount)
        .toList();
  }

  private List<Request> createReports(List<String> trackIds) {
    return trackIds.stream().<Request>map(id -> script.workload.createReport(id, 0)).toList();
  }

  private void saveTracks(List<String> trackIds) {
    for (int index = 0; index < trackIds.size(); index += 500) {
      for (Submission submission :
          script.cluster.submitRequests(
              ingress, createReports(trackIds.subList(index, index + 500)))) {
        assertThat(script.awaitResult(submission)).isInstanceOf(Result.Saved.class);
      }
    }
    script.runForMillis(5_000);
  }
}

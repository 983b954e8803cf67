package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Result;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.testing.ExpectedFailure;

/** Radios that lose all fast posts at once. All times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class RadioPartitionTest {
  private static LoadedCluster startCluster(
      int satelliteCount, int radioCount, int trackCount, int reportsPerSecond) {
    return startCluster(
        satelliteCount,
        radioCount,
        trackCount,
        reportsPerSecond,
        ClusterSettings.DEFAULT_STANDBY_COUNT);
  }

  private static LoadedCluster startCluster(
      int satelliteCount, int radioCount, int trackCount, int reportsPerSecond, int standbyCount) {
    List<LinkClass> links =
        LoadedClusters.createLinks(LinkClass.SATELLITE, satelliteCount, radioCount);
    LoadedCluster loaded =
        new LoadedCluster(links, Precision.STANDARD, trackCount, reportsPerSecond, standbyCount, 1);
    loaded.runForMillis(40_000);
    return loaded;
  }

  private static List<Machine> isolateRadios(LoadedCluster loaded) {
    List<Machine> radios =
        loaded.cluster.getMachines().stream()
            .filter(machine -> machine.configuredLinkClass.equals(LinkClass.RADIO))
            .toList();
    loaded.cluster.network.addCut(
        SimulatedNetwork.Cut.createPartition(radios.stream().map(radio -> radio.postId).toList()));
    return radios;
  }

  private static long countSentBytes(List<Machine> machines) {
    return machines.stream().mapToLong(machine -> machine.uplink.getTransmittedBytes()).sum();
  }

  @Test
  void radiosWithoutAQuorumReachTheSamePictureAndThenStopOffering() {
    assertRadiosStopOffering(startCluster(4, 3, 24_000, 4_000), 90_000, 20_000);
  }

  @Test
  void radiosWithoutAQuorumStopOfferingALargePicture() {
    assertRadiosStopOffering(startCluster(4, 4, 60_000, 4_000), Limits.CONVERGENCE_MILLIS, 5_000);
  }

  private static void assertRadiosStopOffering(
      LoadedCluster loaded, int delayMillis, int windowMillis) {
    List<Machine> radios = isolateRadios(loaded);
    // The radios cannot tell, and the simulation becomes shorter.
    loaded.cluster.getMachines().stream()
        .filter(machine -> !radios.contains(machine))
        .forEach(Machine::crashProcess);
    loaded.runForMillis(delayMillis);
    long startByteCount = countSentBytes(radios);

    loaded.runForMillis(windowMillis);

    long meanKbps =
        (countSentBytes(radios) - startByteCount) * Byte.SIZE / windowMillis / radios.size();
    assertThat(meanKbps).as("mean uplink kbps").isLessThan(LinkClass.RADIO.kbps / 5);
    assertThat(radios.stream().map(radio -> radio.getProcess().getPicture()).distinct().count())
        .isEqualTo(1);
  }

  @Test
  void radiosWithAQuorumLearnEveryNewGrantWithoutDigests() {
    LoadedCluster loaded = startCluster(3, 9, 1_000, 200);
    List<Machine> radios = isolateRadios(loaded);

    boolean hasMovedAllShards =
        loaded.cluster.scheduler.runUntil(
            () ->
                loaded.getGrants().stream()
                    .allMatch(grant -> Collections.min(grant.getMemberIds()) >= 3),
            50,
            4_000);
    loaded.runForMillis(1_000);

    assertThat(hasMovedAllShards).as("grants after 4 s").isTrue();
    for (Machine radio : radios) {
      assertThat(LoadedCluster.getStatus(radio).shards())
          .extracting(PostStatus.Shard::grant)
          .as("grants 1 s after the last decision")
          .isEqualTo(loaded.getGrants());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void radiosWithAQuorumKnowEveryNewGrantInTime(int standbyCount) {
    LoadedCluster loaded = startCluster(3, 9, 1_000, 200, standbyCount);
    List<Machine> radios = isolateRadios(loaded);

    loaded.runForMillis(3_500);

    assertThat(loaded.getGrants())
        .as("grants after 3.5 s")
        .allMatch(grant -> Collections.min(grant.getMemberIds()) >= 3);
    for (Machine radio : radios) {
      assertThat(LoadedCluster.getStatus(radio).shards())
          .extracting(PostStatus.Shard::grant)
          .as("grants after 3.5 s")
          .isEqualTo(loaded.getGrants());
    }
  }

  /** The first two radios become the hubs of all others, which fills their uplinks. */
  @Test
  void manyRadiosChooseNoHubAsTheirStandby() {
    LoadedCluster loaded = startCluster(3, 13, 1_000, 200);
    isolateRadios(loaded);

    loaded.runForMillis(Limits.TAKEOVER_MILLIS);

    assertThat(loaded.getGrants())
        .extracting(grant -> grant.standby().postId())
        .doesNotContain(0, 1, 2, 3, 4);
  }

  @Test
  void returningFastPostsGetTheirRolesInTurn() {
    LoadedCluster loaded = startCluster(3, 9, 1_000, 200);
    isolateRadios(loaded);
    loaded.runForMillis(10_000);
    List<Grant> radioGrants = loaded.getGrants();

    loaded.cluster.network.removeAllCuts();
    loaded.cluster.scheduler.runUntil(() -> !loaded.getGrants().equals(radioGrants), 100, 30_000);
    loaded.runForMillis(2_000);

    assertThat(loaded.getGrants())
        .filteredOn(radioGrants::contains)
        .as("shards that wait 2 s after the first move")
        .hasSizeGreaterThan(radioGrants.size() / 4);
    loaded.runForMillis(30_000);
    assertThat(loaded.getGrants()).allMatch(grant -> Collections.min(grant.getMemberIds()) < 3);
  }

  @Test
  @ExpectedFailure(bug = "radio-majority-stalls", message = "results at a healthy radio")
  void reportsForTheShardsOfJammedRadiosAreSaved() {
    LoadedCluster loaded =
        LoadedClusters.startCluster(
            LoadedClusters.createLinks(LinkClass.LONG_SATELLITE, 3, 9), 200, 1);
    List<Machine> machines = loaded.cluster.getMachines();
    machines
        .subList(3, 6)
        .forEach(radio -> radio.setLinkClass(new LinkClass("jammed", 64, 80, 0.3)));
    Workload workload = new Workload(loaded.cluster);
    List<Submission> probes = new ArrayList<>();

    for (int round = 0; round < 10; round++) {
      for (int shard = 0; shard < loaded.cluster.getShardCount(); shard++) {
        probes.add(workload.submitReport(machines.get(11), workload.getProbeTrackId(shard)));
      }
      loaded.runForMillis(400);
    }
    loaded.runForMillis(ResultWithinDeadline.DEADLINE_MILLIS);

    assertThat(probes)
        .as("results at a healthy radio")
        .noneMatch(
            probe ->
                probe.result instanceof Result.Refused || probe.result instanceof Result.Unknown);
  }

  @Test
  void lastFastPostKeepsItsShardsAfterAPlannedStopOfTheOthers() {
    for (long seed = 1; seed <= 3; seed++) {
      ScriptedCluster script =
          new ScriptedCluster(
              LoadedClusters.createLinks(LinkClass.LAN, 3, 2),
              ClusterLayout.DEFAULT_EXPIRY_MILLIS,
              seed);
      List<Machine> stoppedMachines = script.cluster.getMachines().subList(0, 2);
      stoppedMachines.forEach(machine -> machine.getProcess().getPost().setDraining(true));
      script.runUntil(
          "both posts hold no role",
          () ->
              stoppedMachines.stream()
                  .noneMatch(machine -> machine.getProcess().getPost().holdsRole()));
      stoppedMachines.forEach(Machine::crashProcess);

      for (int second = 0; second < 12; second++) {
        script.runForMillis(1_000);
        assertThat(ScriptedCluster.getStatus(script.cluster.getMachine(2)).shards())
            .extracting(shard -> shard.grant().reason())
            .as("reasons of the grants with seed %d", seed)
            .doesNotContain(Grant.Reason.TAKEOVER);
      }
    }
  }

  @Test
  void postsThatHaveRelocatedToRadiosContinueWithoutTheFastPosts() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    for (Machine machine : script.cluster.getMachines().subList(2, 5)) {
      machine.crashProcess();
      machine.configuredLinkClass = LinkClass.RADIO;
      machine.clearFaults();
      script.runForMillis(10_000);
    }
    script.runForMillis(60_000);

    script.isolateMachines(script.cluster.getMachine(0), script.cluster.getMachine(1));

    assertThat(
            StallMeter.measureMaxStallMillis(script.cluster, script.cluster.getMachine(2), 15_000))
        .as("stall in ms")
        .isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
  }
}

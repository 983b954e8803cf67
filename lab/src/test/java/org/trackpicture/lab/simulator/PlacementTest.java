package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.RADIO;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;

/** Placement from the posts' own measurements. All times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class PlacementTest {
  private static final LinkClass LINE_OF_SIGHT = new LinkClass("LINE_OF_SIGHT", 8_000, 30, 0.005);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void everyPairGetsALowDelayPostAndThenStays(int standbyCount) {
    List<LinkClass> links = new ArrayList<>(Collections.nCopies(4, LinkClass.LONG_SATELLITE));
    links.addAll(List.of(LINE_OF_SIGHT, LINE_OF_SIGHT, LINE_OF_SIGHT, RADIO));
    LoadedCluster loaded =
        new LoadedCluster(links, Precision.STANDARD, 1_500, 500, standbyCount, 1);
    loaded.runForMillis(40_000);
    List<Grant> grants = loaded.getGrants();

    loaded.runForMillis(60_000);

    assertThat(loaded.getGrants())
        .isEqualTo(grants)
        .allSatisfy(
            grant ->
                assertThat(List.of(grant.owner().postId(), grant.standby().postId()))
                    .containsAnyOf(4, 5, 6));
    assertThat(LoadedCluster.getStatus(loaded.cluster.getMachine(7)).picture().relayId())
        .isIn(4, 5, 6);
  }

  @Test
  void rolesSettleUnderAFloodOfNewIds() {
    LoadedCluster loaded = LoadedClusters.startCluster(Collections.nCopies(5, SATELLITE), 200, 1);
    Workload workload = new Workload(loaded.cluster);
    List<Integer> moveCounts = new ArrayList<>();
    int idCount = 0;
    for (int period = 0; period < 2; period++) {
      int epochSum = loaded.getGrants().stream().mapToInt(Grant::epoch).sum();
      for (int step = 0; step < 550; step++) {
        // The rate alternates, as that of a sensor does which is refused from time to time.
        int reportCount = step / 50 % 2 == 0 ? 200 : 20;
        loaded.cluster.submitRequests(
            loaded.cluster.getMachine(0),
            IntStream.range(idCount, idCount + reportCount)
                .<Request>mapToObj(index -> workload.createReport("p0/flood" + index, 0))
                .toList());
        idCount += reportCount;
        loaded.runForMillis(100);
      }
      moveCounts.add(loaded.getGrants().stream().mapToInt(Grant::epoch).sum() - epochSum);
    }
    assertThat(moveCounts.get(1)).as("moves in the second 55 s, of %s", moveCounts).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void radiosGetDifferentBackupsInAColdStart(int standbyCount) {
    List<LinkClass> links = new ArrayList<>(Collections.nCopies(16, SATELLITE));
    links.addAll(Collections.nCopies(8, RADIO));
    LoadedCluster loaded =
        new LoadedCluster(links, Precision.STANDARD, 6_000, 2_000, standbyCount, 1);

    loaded.runForMillis(6_000);

    List<Long> mirrorCounts = listFastPostCounts(loaded, "picture_mirrors_started");
    // The eight posts that are no relay share the sixteen mirrors.
    assertThat(mirrorCounts).allMatch(count -> count <= 2);
    assertThat(mirrorCounts.stream().mapToLong(count -> count).sum()).isEqualTo(16);
    // Each of the two mirrored streams adds 60 to 100% to the bytes of the logs.
    List<Long> byteCounts = listFastPostCounts(loaded, "link_received_picture_bytes");
    assertThat((double) Collections.max(byteCounts) / Collections.min(byteCounts))
        .isBetween(2.2, 3.0);
  }

  private static List<Long> listFastPostCounts(LoadedCluster loaded, String counterName) {
    return loaded.cluster.getMachines().subList(0, 16).stream()
        .map(machine -> LoadedCluster.getStatus(machine).counters().getOrDefault(counterName, 0L))
        .toList();
  }

  @Test
  void radioBecomesNoStandbyWhenAllFastPostsRestart() {
    LoadedCluster loaded =
        new LoadedCluster(
            List.of(SATELLITE, SATELLITE, SATELLITE, SATELLITE, RADIO),
            Precision.STANDARD,
            3_000,
            1_000,
            1);
    loaded.runForMillis(3_000);
    List<Machine> fastMachines = loaded.cluster.getMachines().subList(0, 4);

    fastMachines.forEach(Machine::crashProcess);
    fastMachines.forEach(Machine::startProcess);

    assertThat(
            loaded.cluster.scheduler.runUntil(
                () -> loaded.getGrants().stream().anyMatch(grant -> grant.standby().postId() == 4),
                100,
                15_000))
        .isFalse();
    assertThat(loaded.getGrants()).allMatch(grant -> grant.epoch() > 1);
  }

  @ParameterizedTest
  @CsvSource({
    "SATELLITE, 1000, true",
    "SATELLITE, 1000, false",
    "LONG_SATELLITE, 1300, true",
    "LONG_SATELLITE, 1300, false"
  })
  void shardSurvivesTheLossOfItsSecondMemberAfterTheProposal(
      LinkClass linkClass, int windowMillis, boolean losesOwnerFirst) {
    for (int delayMillis = windowMillis; delayMillis < 3_500; delayMillis += 450) {
      ScriptedCluster script = ScriptedCluster.createUniform(linkClass, 5, delayMillis);
      script.workload.startLoad(100);
      script.runForMillis(2_000);

      (losesOwnerFirst ? script.owner : script.standby).crashProcess();
      script.runForMillis(delayMillis);
      (losesOwnerFirst ? script.standby : script.owner).crashProcess();

      script.saveReport(script.others.get(0));
      assertThat(script.getGrant().generation()).isZero();
    }
  }
}

package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.TrackState;

class WrongClocksTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long EXPIRY_MILLIS = 90_000;

  @Test
  void successiveWrongClocksDoNotAddUpAtRadio() {
    ScriptedCluster script = createWithRadio(9);
    Machine radio = script.cluster.getMachine(9);
    Machine relay = script.getRelay(radio);

    for (Machine machine : script.cluster.getMachines()) {
      if (machine != radio && machine != relay) {
        machine.wallOffsetMillis = HOUR_MILLIS;
        restartMachine(machine);
        script.runForMillis(10_000);
        machine.wallOffsetMillis = 0;
        assertClusterTimeIsTrue(script);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"400, 1500", "400, 2400", "800, 1500", "800, 2400"})
  void pauseBeforeFirstClockReadingsDoesNotMoveClusterTimeBack(
      long uptimeMillis, long pauseMillis) {
    ScriptedCluster script = ScriptedCluster.createSatellites(4, 1);
    Machine machine = script.others.get(0);
    machine.crashProcess();
    machine.startProcess();
    script.runForMillis(uptimeMillis);
    machine.setPaused(true);
    script.runForMillis(pauseMillis);

    machine.setPaused(false);

    for (int step = 0; step < 100; step++) {
      script.runForMillis(50);
      assertThat(getClusterTimeErrorMillis(script, machine))
          .as("error of cluster time at %s", machine)
          .isBetween(-250L, 250L);
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "500", "1000", "1500"})
  void lastReadingsOfSuccessiveWrongClocksFormNoMajority(long startMillis) {
    ScriptedCluster script = ScriptedCluster.createSatellites(4, 1);
    Machine observer = script.cluster.getMachine(3);
    script.runForMillis(startMillis);
    for (int postId = 0; postId < 2; postId++) {
      script.cluster.getMachine(postId).wallOffsetMillis = -HOUR_MILLIS;
      script.runForMillis(2_900);
      script.cluster.getMachine(postId).crashProcess();
    }

    observer.wallOffsetMillis = -HOUR_MILLIS;

    for (int step = 0; step < 100; step++) {
      script.runForMillis(100);
      assertThat(getClusterTimeErrorMillis(script, observer)).isBetween(-250L, 250L);
    }
  }

  @Test
  void oneWayOutageDoesNotMoveClusterTimeBack() {
    for (long seed = 1; seed <= 10; seed++) {
      ScriptedCluster script = ScriptedCluster.createSatellites(5, seed);
      Machine machine = script.others.get(0);
      for (Machine sender : script.cluster.getMachines())
        script.addCut(SimulatedNetwork.Cut.oneWay(sender.postId, machine.postId));
      script.runForMillis(20_000);

      script.cluster.network.removeAllCuts();

      for (int step = 0; step < 100; step++) {
        script.runForMillis(50);
        assertThat(getClusterTimeErrorMillis(script, machine))
            .as("error of cluster time at %s with seed %d", machine, seed)
            .isBetween(-250L, 250L);
      }
    }
  }

  @Test
  void radioFollowsCorrectionOfAllClocks() {
    ScriptedCluster script = createWithRadio(7);
    setOffsets(script.cluster.getMachines(), HOUR_MILLIS);
    restartMachine(script.cluster.getMachine(7));
    script.runForMillis(20_000);

    setOffsets(script.cluster.getMachines(), 0);
    script.runForMillis(20_000);

    assertClusterTimeIsTrue(script);
  }

  @Test
  void radioAndItsRelayAreOutvotedByPostsThatTheRadioDoesNotHear() {
    ScriptedCluster script = createWithRadio(7);
    Machine radio = script.cluster.getMachine(7);

    setOffsets(List.of(radio, script.getRelay(radio)), HOUR_MILLIS);
    script.runForMillis(30_000);

    assertClusterTimeIsTrue(script);
  }

  @Test
  void readingOfCorrectedClockDoesNotCompleteMajority() {
    ScriptedCluster script = ScriptedCluster.createSatellites(3, 1);
    script.owner.wallOffsetMillis = HOUR_MILLIS;
    script.runForMillis(5_000);

    script.owner.wallOffsetMillis = 0;
    script.standby.wallOffsetMillis = HOUR_MILLIS;

    for (int step = 0; step < 200; step++) {
      script.runForMillis(50);
      assertClusterTimeIsTrue(script);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-60_000, HOUR_MILLIS})
  void oneWrongClockOfTwoIsHarmlessAcrossRestarts(long offsetMillis) {
    ScriptedCluster script = ScriptedCluster.createSatellites(2, 1);
    script.standby.wallOffsetMillis = offsetMillis;
    script.runForMillis(15_000);
    assertClusterTimeIsTrue(script);

    for (Machine machine : script.cluster.getMachines()) {
      restartMachine(machine);
      script.runForMillis(15_000);
      assertClusterTimeIsTrue(script);
      script.saveReport(machine);
    }
  }

  @Test
  void savedAtIgnoresWrongClockOfStandby() {
    ScriptedCluster script = ScriptedCluster.createSatellites(3, 1);
    script.standby.wallOffsetMillis = -HOUR_MILLIS;

    long savedAtMillis = script.saveReport(script.owner).savedAtMillis();

    assertThat(savedAtMillis - script.cluster.scheduler.getTrueWallMillis())
        .isBetween(-1000L, 1000L);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void stepOfClusterTimeExpiresNoTrackEarly(int standbyCount, boolean restartsPair) {
    ScriptedCluster script =
        ScriptedCluster.createGroups(
            standbyCount, standbyCount + 2, LinkClass.SATELLITE, EXPIRY_MILLIS, 1);
    script.saveReport(script.owner);

    setOffsets(script.others, HOUR_MILLIS);
    script.runForMillis(15_000);
    assertThat(getClusterTimeErrorMillis(script, script.owner)).isGreaterThan(HOUR_MILLIS / 2);
    if (restartsPair) {
      restartMachine(script.owner);
      restartMachine(script.standby);
    }
    script.runForMillis(25_000);
    setOffsets(script.others, 0);
    script.runForMillis(20_000);
    assertThat(script.cluster.getMachines()).allMatch(machine -> showsTrack(script, machine));

    script.runForMillis(EXPIRY_MILLIS / 2);
    assertThat(script.cluster.getMachines()).noneMatch(machine -> showsTrack(script, machine));
  }

  @Test
  void lastingStepExpiresTracksAfterTheirLifetime() {
    ScriptedCluster script =
        new ScriptedCluster(Collections.nCopies(3, LinkClass.SATELLITE), EXPIRY_MILLIS, 1);
    script.saveReport(script.owner);

    setOffsets(script.cluster.getMachines(), HOUR_MILLIS);
    script.runForMillis(EXPIRY_MILLIS - 2_000);
    assertThat(showsTrack(script, script.owner)).isTrue();

    script.runForMillis(22_000);
    assertThat(showsTrack(script, script.owner)).isFalse();
  }

  @Test
  void fastMinorityThatStartsFirstExpiresNothing() {
    ScriptedCluster script = ScriptedCluster.createUniform(LinkClass.LAN, 5, 1);
    script.saveReport(script.owner);
    script.cluster.getMachines().forEach(Machine::crashProcess);
    setOffsets(List.of(script.owner, script.standby), 2 * HOUR_MILLIS);
    List.of(script.owner, script.standby, script.others.get(0)).forEach(Machine::startProcess);
    script.runForMillis(8_000);

    script.cluster.getMachines().forEach(Machine::startProcess);
    script.runForMillis(20_000);

    assertThat(script.cluster.getMachines()).allMatch(machine -> showsTrack(script, machine));
  }

  @ParameterizedTest
  @CsvSource({"7200000, false", "7200000, true", "570000, false"})
  void trackThatFastClocksExpiredAtAColdStartReturnsWithTheirCorrection(
      long offsetMillis, boolean restartsAgain) {
    ScriptedCluster script =
        new ScriptedCluster(
            List.of(LinkClass.LAN, LinkClass.LAN, LinkClass.LAN, LinkClass.RADIO), 600_000, 1);
    script.saveReport(script.owner);
    script.runForMillis(3_000);
    TrackState saved = script.owner.getProcess().getPicture().get(script.trackId);
    List<Machine> machines = script.cluster.getMachines();
    // The other invariants know the true time, by which the track has not expired.
    script.cluster.invariants.removeIf(invariant -> !(invariant instanceof MonotonicPicture));
    setOffsets(machines, offsetMillis);
    for (int count = restartsAgain ? 2 : 1; count > 0; count--) {
      machines.forEach(WrongClocksTest::restartMachine);
      script.runForMillis(60_000);
      // The posts cannot tell this from a long outage, after which the track must be gone.
      assertThat(machines).noneMatch(machine -> showsTrack(script, machine));
    }

    setOffsets(machines, 0);
    script.isolateMachines(machines.get(3));
    if (restartsAgain) {
      machines.subList(0, 3).forEach(WrongClocksTest::restartMachine);
    }
    script.runForMillis(30_000);
    script.cluster.network.removeAllCuts();
    long version = script.getShownVersion(script.owner);
    script.runForMillis(30_000);

    for (Machine machine : machines) {
      TrackState shown = machine.getProcess().getPicture().get(script.trackId);
      assertThat(showsTrack(script, machine)).as("%s shows the track", machine).isTrue();
      assertThat(shown.version()).isEqualTo(version);
      assertThat(shown.observation()).isEqualTo(saved.observation());
      assertThat(shown.attributes()).isEqualTo(saved.attributes());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-400, 400})
  void oneDriftingClockOfTwoIsHarmless(long stepMillis) {
    ScriptedCluster script = ScriptedCluster.createSatellites(2, 1);
    for (int step = 0; step < 18; step++) {
      script.standby.wallOffsetMillis += stepMillis;
      script.runForMillis(3_000);
    }

    assertClusterTimeIsTrue(script);
    script.saveReport(script.standby);
  }

  @Test
  void trackThatAFastMajorityExpiredAtAColdStartReturns() {
    ScriptedCluster script = new ScriptedCluster(Collections.nCopies(3, LinkClass.LAN), 600_000, 1);
    script.saveReport(script.owner);
    setOffsets(List.of(script.owner, script.standby), 2 * HOUR_MILLIS);
    script.cluster.invariants.removeIf(invariant -> !(invariant instanceof MonotonicPicture));
    script.cluster.getMachines().forEach(WrongClocksTest::restartMachine);
    script.runForMillis(30_000);

    setOffsets(script.cluster.getMachines(), 0);
    script.runForMillis(30_000);

    assertThat(script.cluster.getMachines()).allMatch(machine -> showsTrack(script, machine));
  }

  @Test
  void twoPostsThatStartWithDifferentClocksExpireTracks() {
    ScriptedCluster script =
        new ScriptedCluster(Collections.nCopies(2, LinkClass.LAN), EXPIRY_MILLIS, 1);
    script.standby.wallOffsetMillis = 1_500;
    script.cluster.getMachines().forEach(WrongClocksTest::restartMachine);
    script.saveReport(script.owner);

    script.runForMillis(EXPIRY_MILLIS + 20_000);

    assertThat(showsTrack(script, script.owner)).isFalse();
  }

  @Test
  void oldDiskRevivesNoTrackWhenTwoPostsStartWithASlowClock() {
    assertThat(Simulation.runSeed(705_012, null).failure()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void slowClockOfTwoIsRefutedByTheStoredTime(int slowPostId) {
    ScriptedCluster script = ScriptedCluster.createSatellites(2, 1);
    script.runForMillis(5_000);
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.cluster.getMachine(slowPostId).wallOffsetMillis = -HOUR_MILLIS;
    script.cluster.getMachine(slowPostId).hasAmbiguousIncarnations = true;

    script.cluster.getMachines().forEach(Machine::startProcess);
    script.runForMillis(20_000);

    assertClusterTimeIsTrue(script);
    script.saveReport(script.owner);
  }

  private static ScriptedCluster createWithRadio(int satelliteCount) {
    List<LinkClass> linkClasses =
        new ArrayList<>(Collections.nCopies(satelliteCount, LinkClass.SATELLITE));
    linkClasses.add(LinkClass.RADIO);
    return new ScriptedCluster(linkClasses, ClusterLayout.DEFAULT_EXPIRY_MILLIS, 1);
  }

  private static void setOffsets(List<Machine> machines, long offsetMillis) {
    machines.forEach(machine -> machine.wallOffsetMillis = offsetMillis);
  }

  private static void restartMachine(Machine machine) {
    machine.crashProcess();
    machine.startProcess();
  }

  private static boolean showsTrack(ScriptedCluster script, Machine machine) {
    TrackState track = machine.getProcess().getPicture().get(script.trackId);
    return track != null && !track.dropped();
  }

  private static long getClusterTimeErrorMillis(ScriptedCluster script, Machine machine) {
    return machine.getProcess().getPost().getClusterTimeMillis()
        - script.cluster.scheduler.getTrueWallMillis();
  }

  private static void assertClusterTimeIsTrue(ScriptedCluster script) {
    for (Machine machine : script.cluster.getMachines()) {
      assertThat(getClusterTimeErrorMillis(script, machine))
          .as("error of cluster time at %s", machine)
          .isBetween(-1000L, 1000L);
    }
  }
}

package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.AdminCommand;

/** The 5 s promise for a single loss, in simulated time. */
final class TakeoverTimeTest {
  private static final long PROMISED_MILLIS = 5000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4})
  void shardsOfOneLostPostSaveAgain(int lostId) {
    ScriptedCluster script = ScriptedCluster.createWithRadio(1);
    assertThat(
            measureTakeoverMillis(
                script, script.cluster.getMachine(lostId), script.cluster.getMachine(3)))
        .isBetween(1L, PROMISED_MILLIS);
  }

  @ParameterizedTest
  @MethodSource("getDelaysMillis")
  void ownerIsLostWhileItReplacesItsStandby(int delayMillis) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, delayMillis);
    startDrain(script, script.standby);
    script.runForMillis(delayMillis);

    assertThat(measureTakeoverMillis(script, script.owner, script.others.get(0)))
        .isBetween(1L, PROMISED_MILLIS);
  }

  @ParameterizedTest
  @MethodSource("getDelaysMillis")
  void ownerIsLostWhileItHandsOffItsShards(int delayMillis) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, delayMillis);
    startDrain(script, script.owner);
    script.runForMillis(delayMillis);
    // After 2 s, the drained owner can hold no role, so that no shard stalls.
    long minMillis = delayMillis < 2_000 || hasRole(script, script.owner) ? 1 : 0;

    assertThat(measureTakeoverMillis(script, script.owner, script.others.get(0)))
        .isBetween(minMillis, PROMISED_MILLIS);
  }

  private static boolean hasRole(ScriptedCluster script, Machine machine) {
    return IntStream.range(0, script.cluster.getShardCount())
        .anyMatch(shard -> script.cluster.getGrant(shard).getMemberIds().contains(machine.postId));
  }

  @Test
  void ownerIsLostJustBeforeItHandsOffItsLastRole() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 2_000);
    long startMillis = script.cluster.scheduler.getMillis();
    startDrain(script, script.owner);
    assertThat(script.cluster.scheduler.runUntil(() -> !hasRole(script, script.owner), 10, 30_000))
        .isTrue();

    ScriptedCluster replay = ScriptedCluster.createSatellites(5, 2_000);
    startDrain(replay, replay.owner);
    replay.runForMillis(script.cluster.scheduler.getMillis() - startMillis - 10);

    assertThat(measureTakeoverMillis(replay, replay.owner, replay.others.get(0)))
        .isBetween(1L, PROMISED_MILLIS);
  }

  @ParameterizedTest
  @MethodSource("getDelaysMillis")
  void successorIsLostDuringHandoff(int delayMillis) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, delayMillis);
    startDrain(script, script.owner);
    script.runUntil(
        "the successor wins", () -> script.getGrant().owner().postId() != script.owner.postId);
    int successorId = script.getGrant().owner().postId();

    ScriptedCluster replay = ScriptedCluster.createSatellites(5, delayMillis);
    startDrain(replay, replay.owner);
    replay.runForMillis(delayMillis);
    Machine successor = replay.cluster.getMachine(successorId);
    assertThat(measureTakeoverMillis(replay, successor, replay.owner))
        .isBetween(1L, PROMISED_MILLIS);
  }

  @Test
  void radioReplacesItsStandbyAmongManyVoters() {
    List<LinkClass> links = new ArrayList<>(Collections.nCopies(48, LinkClass.SATELLITE));
    links.add(LinkClass.RADIO);
    ScriptedCluster script = new ScriptedCluster(links, ClusterLayout.DEFAULT_EXPIRY_MILLIS, 1);
    Machine radio = script.cluster.getMachine(48);
    long startBytes = getSentControlBytes(radio);
    long startUplinkBytes = radio.uplink.getTransmittedBytes();

    assertThat(measureTakeoverMillis(script, script.getRelay(radio), radio))
        .isBetween(1L, PROMISED_MILLIS);
    // One phase of a vote of its own would take over 35 bytes for each of 48 voters.
    assertThat(getSentControlBytes(radio) - startBytes).isLessThan(48 * 35);
    assertThat(radio.uplink.getTransmittedBytes() - startUplinkBytes).isLessThan(48_000);
  }

  private static long getSentControlBytes(Machine machine) {
    return ScriptedCluster.getStatus(machine).counters().get("link_sent_control_bytes");
  }

  private static void startDrain(ScriptedCluster script, Machine machine) {
    script.cluster.executeAdminCommand(
        machine, new AdminCommand.DrainPost(machine.toString(), true));
  }

  private static IntStream getDelaysMillis() {
    return IntStream.rangeClosed(0, 22).map(step -> step * 100);
  }

  private static long measureTakeoverMillis(ScriptedCluster script, Machine lost, Machine ingress) {
    return TakeoverTimer.measureMillis(
        script.cluster, script.workload, lost, ingress, lost::crashProcess);
  }
}

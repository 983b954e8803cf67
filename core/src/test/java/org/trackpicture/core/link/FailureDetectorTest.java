package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.link.TestNetwork.Profile.RADIO;
import static org.trackpicture.core.link.TestNetwork.Profile.SATELLITE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.link.Links.Interest;
import org.trackpicture.core.link.TestNetwork.Node;
import org.trackpicture.core.link.TestNetwork.Profile;

class FailureDetectorTest {
  private static TestNetwork createPair(Profile first, Profile second) {
    TestNetwork network = new TestNetwork(1, first, second);
    network.monitorAll(Interest.PAIR);
    network.runFor(5000);
    return network;
  }

  private static void runWithoutSuspicion(TestNetwork network, long durationMillis) {
    network.runFor(
        durationMillis,
        () -> {
          for (Node node : network.nodes) {
            if (node.links.isSuspected(1 - node.id)) {
              throw new AssertionError(
                  "post " + node.id + " suspects its peer at " + network.nowMillis + " ms");
            }
          }
        });
  }

  @Test
  void pairIsSuspected600MillisAfterLastDatagram() {
    TestNetwork network = createPair(SATELLITE, SATELLITE);
    Node node = network.getNode(0);
    network.isolatePost(1);
    network.runUntil(2000, () -> node.links.isSuspected(1));
    assertThat(node.getMonotonicMillis() - node.links.getLastHeardMillis(1)).isBetween(600L, 610L);
    assertThat(node.links.isHeard(1)).isFalse();
    network.healAll();
    network.runFor(500);
    runWithoutSuspicion(network, 5000);
  }

  @Test
  void postThatReceivesNothingTellsAnOverduePeerBeforeItsTimeout() {
    TestNetwork network = createPair(SATELLITE.withLoss(0), SATELLITE.withLoss(0));
    Links sender = network.getNode(0).links;
    network.cutPath(0, 1);
    network.runUntil(2000, () -> network.getNode(1).links.isOverdue(0));
    assertThat(sender.isOverdueEitherWay(1)).isFalse();

    // A one-way delay of 300 ms, and the next heartbeat.
    network.runFor(400);

    assertThat(sender.isOverdue(1)).isFalse();
    assertThat(sender.isOverdueEitherWay(1)).isTrue();
  }

  @Test
  void partnerOfRadioIsOverdueAfterThreeHeartbeatsEvenAfterAStall() {
    TestNetwork network = createPair(RADIO.withLoss(0), SATELLITE.withLoss(0));
    Node radio = network.getNode(0);
    for (int stallCount = 0; stallCount < 2; stallCount++) {
      assertThat(radio.links.isOverdue(1)).isFalse();
      network.isolatePost(1);
      network.runUntil(2000, () -> radio.links.isOverdue(1));
      assertThat(radio.getMonotonicMillis() - radio.links.getLastHeardMillis(1))
          .isBetween(350L, 360L);
      assertThat(radio.links.isSuspected(1)).isFalse();
      network.runFor(1000);
      network.healAll();
      network.runFor(2000);
    }
  }

  @Test
  void measuredLossDelaysTheOverdueState() {
    TestNetwork network = createPair(RADIO.withLoss(0.3), SATELLITE);
    Node radio = network.getNode(0);
    network.runFor(30_000);
    network.isolatePost(1);
    network.runUntil(3000, () -> radio.links.isOverdue(1));
    assertThat(radio.getMonotonicMillis() - radio.links.getLastHeardMillis(1)).isGreaterThan(600);
  }

  @Test
  void lossAndJitterCauseNoSuspicionInThirtyMinutes() {
    runWithoutSuspicion(createPair(SATELLITE.withLoss(0.02), SATELLITE.withLoss(0.02)), 1_800_000);
    runWithoutSuspicion(createPair(RADIO, SATELLITE.withLoss(0.02)), 1_800_000);
    TestNetwork degraded = createPair(SATELLITE.withLoss(0.2), SATELLITE.withDelay(450));
    degraded.jitterMillis = 100;
    runWithoutSuspicion(degraded, 1_800_000);
  }

  @Test
  void shortStallDoublesTimeoutForAWhile() {
    TestNetwork network = createPair(SATELLITE, SATELLITE);
    Node stalling = network.getNode(1);
    stalling.isPaused = true;
    network.runFor(2500);
    stalling.isPaused = false;
    network.runFor(5000);
    stalling.isPaused = true;
    network.runFor(950, () -> assertThat(network.getNode(0).links.isSuspected(1)).isFalse());
    stalling.isPaused = false;
    network.runFor(100_000, () -> assertThat(network.getNode(0).links.isSuspected(1)).isFalse());
    network.isolatePost(1);
    assertThat(network.runUntil(2000, () -> network.getNode(0).links.isSuspected(1)))
        .isLessThan(800);
  }

  @Test
  void localPauseLengthensTimeoutForAWhile() {
    TestNetwork network = createPair(SATELLITE, SATELLITE);
    Node node = network.getNode(0);
    Node peer = network.getNode(1);
    node.isPaused = true;
    network.runFor(400);
    peer.isPaused = true;
    node.isPaused = false;
    network.runFor(700, () -> assertThat(node.links.isSuspected(1)).isFalse());
    peer.isPaused = false;
    runWithoutSuspicion(network, 21_000);
    network.isolatePost(1);
    network.runUntil(2000, () -> node.links.isSuspected(1));
    assertThat(node.getMonotonicMillis() - node.links.getLastHeardMillis(1)).isBetween(600L, 610L);
  }

  @Test
  void lossFromMostSendersLengthensTimeoutOfEveryPeer() {
    TestNetwork network =
        new TestNetwork(1, LossRecovery.AUTOMATIC, Collections.nCopies(8, SATELLITE));
    Node node = network.getNode(0);
    network.monitorAll(Interest.PAIR);
    network.runFor(5000);
    network.cutPath(1, 0);
    for (int round = 0; round < 4; round++) {
      IntStream.range(2, 8).forEach(peerId -> network.cutPath(peerId, 0));
      network.runFor(220);
      network.healAll();
      network.cutPath(1, 0);
      network.runFor(80);
    }
    assertThat(node.getMonotonicMillis() - node.links.getLastHeardMillis(1)).isGreaterThan(700);
    assertThat(node.links.isSuspected(1)).isFalse();
  }

  @Test
  void emptyDatagramsPreventSuspicionButDoNotEndIt() {
    TestNetwork network = new TestNetwork(1, SATELLITE, SATELLITE);
    Node node = network.getNode(0);
    Node stalled = network.getNode(1);
    Runnable sendEmptyDatagram = () -> stalled.sendDatagram(0, new byte[0]);
    network.monitorAll(Interest.PAIR);
    network.runFor(3000);
    stalled.isPaused = true;
    network.runFor(2000, sendEmptyDatagram);
    assertThat(node.links.isSuspected(1)).isFalse();
    network.runFor(2000);
    network.runFor(1000, sendEmptyDatagram);
    assertThat(node.links.isSuspected(1)).isTrue();
    assertThat(node.getCount("link_malformed_datagrams")).isZero();
  }

  @Test
  void localPauseCausesNoSuspicionOfOthers() {
    TestNetwork network = createPair(SATELLITE, SATELLITE);
    Node paused = network.getNode(0);
    paused.isPaused = true;
    network.runFor(10_000);
    assertThat(network.getNode(1).links.isSuspected(0)).isTrue();
    paused.isPaused = false;
    paused.links.runDueTasks();
    assertThat(paused.links.isSuspected(1)).isFalse();
    network.runFor(5000, () -> assertThat(paused.links.isSuspected(1)).isFalse());
    assertThat(paused.links.getRoundTripMillis(1)).isBetween(590L, 650L);
    assertThat(paused.links.getMeasuredKbps()).isEqualTo(SATELLITE.kbps());
  }

  @Test
  void peerThatDoesNotHearThisPostIsHeardAndSuspected() {
    TestNetwork network = createPair(SATELLITE, SATELLITE);
    network.cutPath(0, 1);
    network.runUntil(3000, () -> network.getNode(0).links.isSuspected(1));
    assertThat(network.getNode(0).links.isHeard(1)).isTrue();
  }

  @Test
  void oneSidedInterestStartsAndStopsHeartbeatsOfBothSides() {
    TestNetwork network = new TestNetwork(2, SATELLITE, SATELLITE);
    network.getNode(0).links.setInterest(1, Interest.PAIR, true);
    runWithoutSuspicion(network, 10_000);
    assertThat(network.getNode(1).links.isHeard(0)).isTrue();
    network.getNode(0).links.setInterest(1, Interest.PAIR, false);
    network.runFor(5000);
    List<Long> expectedBytes = network.nodes.stream().map(node -> node.sentBytes).toList();
    network.runFor(60_000);
    assertThat(network.nodes).extracting(node -> node.sentBytes).isEqualTo(expectedBytes);
  }

  @Test
  void radioSpendsNothingOnUnmonitoredPeers() {
    List<Profile> profiles = new ArrayList<>(Collections.nCopies(240, SATELLITE));
    profiles.set(0, RADIO);
    TestNetwork network = new TestNetwork(3, LossRecovery.AUTOMATIC, profiles);
    Node radio = network.getNode(0);
    IntStream.range(1, 240)
        .forEach(peerId -> network.getNode(peerId).sendMessage(0, Channel.CONTROL, 40));
    network.runFor(30_000);
    assertThat(radio.deliveries).hasSize(239);
    long expectedBytes = radio.sentBytes + radio.receivedBytes;
    network.runFor(30_000);
    assertThat(radio.sentBytes + radio.receivedBytes).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 900, 1500, 1900, 5000, 40_000})
  void pauseDoesNotShiftEitherPostsReadingOfTheOthersClock(int pauseMillis) {
    // With a third post, the pause also starts an indirect path, which resets the delay baselines.
    Profile profile = SATELLITE.withDelay(5);
    TestNetwork network = new TestNetwork(1, profile, profile, profile);
    network.monitorAll(Interest.PAIR);
    network.runFor(5000);
    Runnable sendMessages =
        () ->
            network.nodes.stream()
                .filter(node -> !node.isPaused)
                .forEach(node -> node.sendMessage(node.id == 0 ? 1 : 0, Channel.LOG, 50));
    network.runFor(2000, sendMessages);
    network.getNode(0).isPaused = true;
    network.runFor(pauseMillis, sendMessages);
    network.getNode(0).isPaused = false;
    network.runFor(
        5000,
        () -> {
          sendMessages.run();
          for (int postId = 0; postId < 2; postId++) {
            Node node = network.getNode(postId);
            long estimatedMillis =
                node.getMonotonicMillis()
                    + node.links.getPeerWallOffsetMillis(1 - postId).orElseThrow();
            assertThat(estimatedMillis - network.getNode(1 - postId).getWallMillis())
                .isBetween(-20L, 20L);
          }
        });
  }

  @Test
  void wallOffsetFollowsPeerClockStep() {
    TestNetwork network = createPair(RADIO, SATELLITE);
    Node node = network.getNode(0);
    network.getNode(1).wallOffsetMillis = 3_600_000;
    network.runFor(5000);
    long estimatedMillis =
        node.getMonotonicMillis() + node.links.getPeerWallOffsetMillis(1).orElseThrow();
    assertThat(estimatedMillis - network.getNode(1).getWallMillis()).isBetween(-20L, 20L);
  }
}

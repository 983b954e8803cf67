package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.link.TestNetwork.Profile.LOOPBACK;
import static org.trackpicture.core.link.TestNetwork.Profile.RADIO;
import static org.trackpicture.core.link.TestNetwork.Profile.SATELLITE;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.link.Links.Interest;
import org.trackpicture.core.link.TestNetwork.Node;
import org.trackpicture.core.link.TestNetwork.Profile;

/** All times are simulated, so the results depend only on the seed. */
class PacingTest {
  private static double measureGoodputKbps(
      TestNetwork network, Node receiver, long durationMillis, Runnable load) {
    receiver.deliveries.clear();
    network.runFor(durationMillis, load);
    return receiver.getDeliveredBytes() * 8.0 / durationMillis;
  }

  @Test
  void saturatedRadioCarriesFullDatagramsAndControlOvertakesThem() {
    TestNetwork network = new TestNetwork(1, SATELLITE, RADIO);
    Node relay = network.getNode(0);
    Node radio = network.getNode(1);
    network.monitorAll(Interest.PAIR);
    assertThat(measureGoodputKbps(network, radio, 120_000, () -> relay.fillCapacity(1)))
        .isGreaterThan(228);
    relay.sendMessage(1, Channel.PICTURE, 3_000_000);
    for (int index = 0; index < 150; index++) {
      relay.sendMessage(1, Channel.CONTROL, 40);
      network.runFor(500);
    }
    assertThat(radio.getDeliveries(Channel.CONTROL)).hasSize(150);
    assertThat(TestNetwork.getDelayPercentile(radio.getDeliveries(Channel.CONTROL), 0.99))
        .isLessThan(300);
    assertThat(radio.links.getMeasuredKbps()).isEqualTo(RADIO.kbps());
  }

  @Test
  void backgroundTransferKeepsATenthOfAFullUplink() {
    TestNetwork network = new TestNetwork(1, SATELLITE, SATELLITE, SATELLITE);
    Node donor = network.getNode(0);
    Runnable load =
        () -> {
          donor.fillCapacity(1);
          if (donor.links.canSendBackground()) {
            donor.sendMessage(2, Channel.PICTURE, 16_000);
            donor.links.recordBackgroundBytes(16_000);
          }
        };
    network.runFor(5_000, load);

    assertThat(measureGoodputKbps(network, network.getNode(2), 5_000, load))
        .isGreaterThan(SATELLITE.kbps() / 10.0);
  }

  @Test
  void smallLogMessagesPassThePictureInASmallShareOfARadio() {
    int senderCount = 12;
    TestNetwork network =
        new TestNetwork(
            1, LossRecovery.AUTOMATIC, Collections.nCopies(1 + senderCount, RADIO.withLoss(0)));
    Node owner = network.getNode(1);
    owner.links.setInterest(0, Interest.PAIR, true);
    Runnable load = () -> network.nodes.stream().skip(1).forEach(node -> node.fillCapacity(0));
    network.runFor(20_000, load);

    for (int index = 0; index < 50; index++) {
      owner.sendMessage(0, Channel.LOG, 30);
      network.runFor(370, load);
    }

    List<TestNetwork.Delivery> deliveries = network.getNode(0).getDeliveries(Channel.LOG);
    assertThat(TestNetwork.getDelayPercentile(deliveries, 0.9)).isLessThan(700);
  }

  @Test
  void retransmissionBetweenBackupRadiosDoesNotWaitForAnotherPeersLog() {
    TestNetwork network =
        new TestNetwork(1, LossRecovery.AUTOMATIC, Collections.nCopies(4, RADIO.withLoss(0)), true);
    Node owner = network.getNode(0);
    network.monitorAll(Interest.PAIR);
    network.runFor(20_000);

    network.cutPath(0, 1);
    owner.sendMessage(1, Channel.REQUEST, 600);
    network.runFor(150);
    owner.sendMessage(2, Channel.LOG, 500_000);
    owner.sendMessage(3, Channel.LOG, 500_000);
    network.runFor(350);
    network.healAll();
    network.runFor(2_000);

    assertThat(network.getNode(1).getDeliveries(Channel.REQUEST)).hasSize(1);
  }

  @Test
  void unacknowledgedTimeStartsAgainWhenAnOutageEnds() {
    TestNetwork network = new TestNetwork(1, SATELLITE.withLoss(0), RADIO.withLoss(0));
    LinkLayer links = network.getNode(0).links;
    network.monitorAll(Interest.PAIR);
    network.runFor(3_000);
    network.isolatePost(1);
    network.getNode(0).sendMessage(1, Channel.LOG, 30);
    network.runFor(10_000);
    assertThat(links.getUnacknowledgedMillis(1)).isGreaterThan(9_000);

    network.healAll();
    network.runUntil(1_000, () -> links.isHeard(1));
    network.runFor(100);

    assertThat(links.getUnacknowledgedMillis(1)).isBetween(1L, 200L);
  }

  @Test
  void urgentPictureMessagePassesAFullUplinkAndKeepsItsOrder() {
    TestNetwork network = new TestNetwork(1, SATELLITE.withLoss(0), RADIO.withLoss(0));
    Node radio = network.getNode(1);
    network.runFor(3_000);
    radio.sendMessage(0, Channel.LOG, 200_000);
    network.runFor(1_000);

    int firstId = radio.sendMessage(0, Channel.PICTURE, 20);
    byte[] bytes = radio.createMessage(2_500);
    radio.links.sendUrgentMessage(
        0,
        new ChannelMessage() {
          @Override
          public Channel getChannel() {
            return Channel.PICTURE;
          }

          @Override
          public byte[] toByteArray() {
            return bytes;
          }
        });
    // Propagation takes 175 ms, and the message 90 ms.
    network.runFor(350);

    assertThat(network.getNode(0).getDeliveries(Channel.PICTURE))
        .extracting(TestNetwork.Delivery::messageId)
        .containsExactly(firstId, firstId + 1);
  }

  private static void fillImmediateCapacity(Node sender, int peerId) {
    int lengthPrefixAndChunkHeaderBytes = 12;
    int length = sender.links.getImmediateCapacityBytes(peerId) - lengthPrefixAndChunkHeaderBytes;
    if (length > 0) {
      sender.sendMessage(peerId, Channel.PICTURE, length);
    }
  }

  @Test
  void messageOfTheImmediateCapacityDoesNotWaitAndFillsTheLink() {
    TestNetwork network = new TestNetwork(1, SATELLITE.withLoss(0), RADIO.withLoss(0));
    Node relay = network.getNode(0);
    Node radio = network.getNode(1);
    Runnable load =
        () -> {
          if (network.nowMillis % 100 == 0) {
            relay.sendMessage(radio.id, Channel.REQUEST, 200);
          }
          fillImmediateCapacity(relay, radio.id);
        };
    network.runFor(10_000, load);

    assertThat(measureGoodputKbps(network, radio, 20_000, load)).isGreaterThan(230);
    // Propagation takes 175 ms, and a datagram 41 ms.
    assertThat(TestNetwork.getDelayPercentile(radio.getDeliveries(Channel.PICTURE), 1))
        .isLessThan(230);
  }

  @Test
  void relayThatPollsFourTimesEachSecondFillsItsRadio() {
    TestNetwork network = new TestNetwork(1, SATELLITE, RADIO);
    Node relay = network.getNode(0);
    Runnable load =
        () -> {
          relay.isPaused = network.nowMillis % 250 != 0;
          if (!relay.isPaused) {
            relay.links.onReceiveBacklog();
            fillImmediateCapacity(relay, 1);
          }
        };
    network.runFor(10_000, load);

    assertThat(measureGoodputKbps(network, network.getNode(1), 60_000, load)).isGreaterThan(210);
  }

  @Test
  void repairsRestoreLostSegmentsWithoutRoundTrip() {
    TestNetwork network = new TestNetwork(2, SATELLITE, SATELLITE);
    for (int index = 0; index < 3000; index++) {
      network.getNode(0).sendMessage(1, Channel.PICTURE, 50 + network.random.nextInt(300));
      network.runFor(40);
    }
    assertThat(network.getNode(1).getCount("link_restored_segments")).isGreaterThan(10);
    assertThat(TestNetwork.getDelayPercentile(network.getNode(1).deliveries, 1)).isLessThan(500);
  }

  @Test
  void requestsShareTheDatagramsOfFrames() {
    TestNetwork network = new TestNetwork(2, SATELLITE.withLoss(0), SATELLITE.withLoss(0));
    Node sender = network.getNode(0);
    for (int index = 0; index < 1000; index++) {
      sender.sendMessage(1, Channel.PICTURE, 200);
      network.runFor(20);
      sender.sendMessage(1, Channel.REQUEST, 50);
      network.runFor(30);
    }
    assertThat(sender.getCount("link_sent_datagrams")).isBetween(1000L, 1020L);
  }

  @Test
  void halfLoadedUplinkSendsFewRepairsThatStillAvoidRetransmissionDelay() {
    TestNetwork network =
        new TestNetwork(2, LossRecovery.AUTOMATIC, Collections.nCopies(61, SATELLITE));
    Node sender = network.getNode(0);
    for (int index = 0; index < 400; index++) {
      IntStream.rangeClosed(1, 60).forEach(id -> sender.sendMessage(id, Channel.PICTURE, 450));
      network.runFor(50);
    }
    assertThat(sender.getCount("link_sent_repair_bytes"))
        .isLessThan(sender.getCount("link_sent_picture_bytes") / 4);
    List<TestNetwork.Delivery> deliveries =
        network.nodes.stream().flatMap(node -> node.deliveries.stream()).toList();
    assertThat(TestNetwork.getDelayPercentile(deliveries, 0.99)).isLessThan(600);
  }

  @Test
  void peersThatAllReadLateDoNotLowerTheUplinkRate() {
    TestNetwork network =
        new TestNetwork(3, LossRecovery.AUTOMATIC, Collections.nCopies(8, SATELLITE));
    network.monitorAll(Interest.PICTURE);
    network.runFor(3000);
    for (int step = 0; step < 50; step++) {
      network.nodes.subList(1, 8).forEach(node -> node.readDelayMillis += 20);
      network.runFor(100);
      assertThat(network.getNode(0).links.getMeasuredKbps()).isEqualTo(SATELLITE.kbps());
    }
  }

  @Test
  void burstUsesIdleLinkAtOnce() {
    TestNetwork network = new TestNetwork(3, SATELLITE, SATELLITE);
    network.monitorAll(Interest.PAIR);
    for (int index = 0; index < 20; index++) {
      network.runFor(2000);
      network.getNode(0).sendMessage(1, Channel.LOG, 150_000);
    }
    assertThat(TestNetwork.getDelayPercentile(network.getNode(1).deliveries, 0.9)).isLessThan(500);
  }

  @Test
  void sendersDivideRadioDownlinkAndLogGetsMost() {
    TestNetwork network = new TestNetwork(4, RADIO, SATELLITE, SATELLITE, SATELLITE, SATELLITE);
    Node radio = network.getNode(0);
    Runnable load = () -> IntStream.of(1, 2, 3).forEach(id -> network.getNode(id).fillCapacity(0));
    network.runFor(15_000, load);
    assertThat(measureGoodputKbps(network, radio, 30_000, load)).isGreaterThan(205);
    assertThat(
            radio.deliveries.stream()
                .collect(
                    Collectors.groupingBy(
                        TestNetwork.Delivery::senderId,
                        Collectors.summingInt(TestNetwork.Delivery::length)))
                .values())
        .hasSize(3)
        .allMatch(byteCount -> byteCount > radio.getDeliveredBytes() / 4);
    IntStream.range(0, 1000)
        .forEach(unused -> network.getNode(4).sendMessage(0, Channel.LOG, 1000));
    measureGoodputKbps(network, radio, 30_000, load);
    assertThat(radio.getDeliveries(Channel.LOG).size() * 1000L)
        .isGreaterThan(radio.getDeliveredBytes() * 6 / 10);
  }

  @Test
  void relayKeepsAFifthOfItsRadioBesideALogOfAnotherPost() {
    TestNetwork network = new TestNetwork(1, RADIO, SATELLITE, SATELLITE, SATELLITE);
    Node radio = network.getNode(0);
    network.monitorAll(Interest.MEMBERSHIP);
    radio.links.setInterest(1, Interest.PICTURE, true);
    Runnable load = () -> network.getNode(1).fillCapacity(0);
    network.runFor(10_000, load);
    IntStream.range(0, 1000)
        .forEach(unused -> network.getNode(2).sendMessage(0, Channel.LOG, 1000));
    network.runFor(3_000, load);

    measureGoodputKbps(network, radio, 20_000, load);

    assertThat(radio.getDeliveries(Channel.LOG).size() * 1000.0 / radio.getDeliveredBytes())
        .isBetween(0.6, 0.8);
  }

  @Test
  void successorOfARelayGetsTheWholeRadioAtOnce() {
    DownlinkShare previous = new DownlinkShare(250);
    DownlinkShare successor = new DownlinkShare(125);
    List<DownlinkShare> shares = List.of(previous, successor);
    previous.recordUsage(500, false);
    previous.releaseUsage();
    DownlinkShare.divideCapacity(shares, 250);

    // Most of the interval was before the release.
    previous.recordUsage(200, false);
    successor.recordUsage(50, false);
    DownlinkShare.divideCapacity(shares, 250);

    assertThat(successor.getKbps()).isEqualTo(250);
  }

  @Test
  void manySendersWithBacklogsFillADownlinkWithData() {
    TestNetwork network =
        new TestNetwork(4, LossRecovery.AUTOMATIC, Collections.nCopies(72, SATELLITE));
    Node receiver = network.getNode(0);
    List<Node> senders = network.nodes.subList(1, 72);
    Runnable load =
        () ->
            senders.stream()
                .filter(sender -> (network.nowMillis + 5L * sender.id) % 100 == 0)
                .forEach(sender -> sender.sendMessage(0, Channel.PICTURE, 700));
    network.runFor(3_000, load);
    senders.stream()
        .filter(sender -> sender.id % 4 == 0)
        .forEach(
            sender ->
                IntStream.range(0, 1_500)
                    .forEach(unused -> sender.sendMessage(0, Channel.PICTURE, 1_000)));
    network.runFor(10_000, load);

    assertThat(measureGoodputKbps(network, receiver, 10_000, load)).isGreaterThan(8_000);
  }

  @Test
  void logKeepsItsRepairsOnABusyUplink() {
    TestNetwork network =
        new TestNetwork(2, LossRecovery.AUTOMATIC, Collections.nCopies(41, SATELLITE));
    Node sender = network.getNode(0);
    for (int index = 0; index < 600; index++) {
      IntStream.rangeClosed(2, 40).forEach(id -> sender.sendMessage(id, Channel.PICTURE, 1_100));
      sender.sendMessage(1, Channel.LOG, 200);
      network.runFor(50);
    }
    assertThat(TestNetwork.getDelayPercentile(network.getNode(1).deliveries, 0.99)).isLessThan(500);
  }

  @Test
  void measuredRateFollowsLinkDownAndUpAndLeavesOtherPostsAlone() {
    TestNetwork network =
        new TestNetwork(5, LossRecovery.AUTOMATIC, Collections.nCopies(5, SATELLITE));
    Node degraded = network.getNode(0);
    network.monitorAll(Interest.PICTURE);
    Runnable load =
        () -> {
          for (Node sender : network.nodes) {
            for (Node receiver : network.nodes) {
              if (network.nowMillis % 40 == 0
                  && sender.links.getSendCapacityBytes(receiver.id, Channel.PICTURE) >= 800) {
                sender.sendMessage(receiver.id, Channel.PICTURE, 800);
              }
            }
          }
        };
    network.runFor(5000, load);
    degraded.profile = SATELLITE.withRate(256);
    network.runFor(8000, load);
    assertThat(measureGoodputKbps(network, degraded, 30_000, load)).isGreaterThan(150);
    assertThat(degraded.links.getMeasuredKbps()).isBetween(150, 400);
    assertThat(network.nodes.subList(1, 5))
        .allMatch(node -> node.getCount("link_congestion_events") == 0);
    network.runFor(60_000);
    assertThat(degraded.links.getMeasuredKbps())
        .as("rate of an idle slow link")
        .isLessThan(AccessLink.SLOW_KBPS);
    degraded.profile = SATELLITE;
    network.runFor(4000);
    assertThat(degraded.links.getMeasuredKbps()).isEqualTo(SATELLITE.kbps());
  }

  @Test
  void pictureKeepsShareOfRadioUnderBacklogOfRequests() {
    TestNetwork network = new TestNetwork(7, SATELLITE, RADIO);
    Node radio = network.getNode(1);
    IntStream.range(0, 1000)
        .forEach(unused -> network.getNode(0).sendMessage(1, Channel.REQUEST, 1000));
    network.runFor(20_000, () -> network.getNode(0).fillCapacity(1));
    long pictureBytes =
        radio.getDeliveries(Channel.PICTURE).stream().mapToLong(TestNetwork.Delivery::length).sum();
    assertThat((double) pictureBytes / radio.getDeliveredBytes()).isBetween(0.1, 0.3);
  }

  @Test
  void fullUplinkPassesAFewShortOneWayMessagesAndNoLongOne() {
    TestNetwork network = new TestNetwork(7, RADIO, SATELLITE);
    Node radio = network.getNode(0);
    network.runFor(5_000, () -> radio.fillCapacity(1));
    int shortCount = 0;
    for (int step = 0; step < 100; step++) {
      network.runFor(40, () -> radio.fillCapacity(1));
      assertThat(radio.links.trySendOneWayMessage(1, new byte[500])).isFalse();
      shortCount += radio.links.trySendOneWayMessage(1, new byte[100]) ? 1 : 0;
    }
    assertThat(shortCount).isBetween(8, 11);
  }

  @Test
  void randomLossIsNotCongestion() {
    TestNetwork network = new TestNetwork(6, SATELLITE, RADIO.withLoss(0.2));
    network.monitorAll(Interest.PICTURE);
    assertThat(
            measureGoodputKbps(
                network, network.getNode(1), 60_000, () -> network.getNode(0).fillCapacity(1)))
        .isGreaterThan(175);
    assertThat(network.nodes).allMatch(node -> node.getCount("link_congestion_events") == 0);
  }

  @Test
  void longerPropagationDelayDoesNotLowerRateForLong() {
    TestNetwork network = new TestNetwork(7, SATELLITE, SATELLITE);
    network.monitorAll(Interest.PAIR);
    Runnable load = () -> network.getNode(0).fillCapacity(1);
    network.runFor(3000, load);
    network.getNode(1).profile = SATELLITE.withDelay(450);
    network.runFor(10_000, load);
    assertThat(network.nodes).allMatch(node -> node.links.getMeasuredKbps() == SATELLITE.kbps());
  }

  @Test
  void delaySpikeNeverMakesLightlyLoadedLinkSlow() {
    TestNetwork network = new TestNetwork(9, SATELLITE, SATELLITE, SATELLITE);
    network.monitorAll(Interest.PAIR);
    network.runFor(3000);
    for (Profile profile : List.of(SATELLITE.withDelay(500), SATELLITE)) {
      network.getNode(0).profile = profile;
      network.runFor(
          10_000, () -> assertThat(network.getNode(0).links.getMeasuredKbps()).isGreaterThan(4000));
    }
  }

  @Test
  void fastLinkAddsNoDelayAndNoRepairs() {
    TestNetwork network = new TestNetwork(8, LOOPBACK, LOOPBACK);
    network.monitorAll(Interest.PAIR);
    network.runFor(500);
    network.runFor(2000, () -> network.getNode(0).sendMessage(1, Channel.LOG, 50_000));
    assertThat(TestNetwork.getDelayPercentile(network.getNode(1).deliveries, 1))
        .isLessThanOrEqualTo(TestNetwork.STEP_MILLIS);
    assertThat(network.getNode(0).getCount("link_sent_repair_bytes")).isZero();
  }
}

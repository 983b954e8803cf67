package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trackpicture.core.link.TestNetwork.Profile.LOOPBACK;
import static org.trackpicture.core.link.TestNetwork.Profile.RADIO;
import static org.trackpicture.core.link.TestNetwork.Profile.SATELLITE;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.trackpicture.core.link.TestNetwork.Delivery;
import org.trackpicture.core.link.TestNetwork.Node;

class DeliveryTest {
  @ParameterizedTest
  @EnumSource(LossRecovery.class)
  void deliversEachMessageOnceInChannelOrderDespiteLossReorderingAndReplay(
      LossRecovery lossRecovery) {
    for (int seed = 0; seed < 8; seed++) {
      TestNetwork network =
          new TestNetwork(
              seed,
              lossRecovery,
              List.of(SATELLITE.withLoss(0.02 * seed), SATELLITE.withLoss(0.1)));
      network.jitterMillis = 10 * seed;
      network.replayFraction = 0.05;
      Map<Channel, List<Integer>> expectedIds = new EnumMap<>(Channel.class);
      network.runFor(
          10_000,
          () -> {
            Channel channel = Channel.values()[network.random.nextInt(4)];
            int length = network.random.nextInt(network.random.nextInt(100) == 0 ? 50_000 : 300);
            expectedIds
                .computeIfAbsent(channel, unused -> new ArrayList<>())
                .add(network.getNode(0).sendMessage(1, channel, length));
          });
      network.runFor(40_000);
      for (Channel channel : Channel.values()) {
        assertThat(
                network.getNode(1).getDeliveries(channel).stream()
                    .map(Delivery::messageId)
                    .toList())
            .as("seed %d, %s", seed, channel)
            .isEqualTo(expectedIds.get(channel));
      }
      assertThat(network.getNode(1).resets).isEmpty();
    }
  }

  @Test
  void firstMessageNeedsNoRoundTrip() {
    TestNetwork network = new TestNetwork(1, SATELLITE.withLoss(0), SATELLITE.withLoss(0));
    network.getNode(0).sendMessage(1, Channel.LOG, 100);
    assertThat(network.runUntil(1000, () -> !network.getNode(1).deliveries.isEmpty()))
        .isLessThan(320);
  }

  @Test
  void sessionSurvivesTenMinuteOutage() {
    TestNetwork network = new TestNetwork(2, SATELLITE, RADIO);
    network.monitorAll(Links.Interest.PICTURE);
    network.runFor(3000);
    network.isolatePost(1);
    int messageId = network.getNode(0).sendMessage(1, Channel.PICTURE, 3000);
    network.runFor(600_000);
    assertThat(network.getNode(0).links.getSendCapacityBytes(1, Channel.PICTURE)).isZero();
    network.healAll();
    network.runUntil(1000, () -> !network.getNode(1).deliveries.isEmpty());
    assertThat(network.getNode(1).getMessageIds()).containsExactly(messageId);
    assertThat(network.getNode(0).resets).isEmpty();
    assertThat(network.getNode(1).resets).isEmpty();
  }

  @Test
  void restartResetsSessionBeforeFirstNewMessage() {
    TestNetwork network = new TestNetwork(3, SATELLITE, SATELLITE);
    Node survivor = network.getNode(0);
    Node restarted = network.getNode(1);
    int oldId = restarted.sendMessage(0, Channel.LOG, 20);
    network.runFor(2000);
    restarted.restartNode();
    survivor.sendMessage(1, Channel.LOG, 20);
    int newId = restarted.sendMessage(0, Channel.LOG, 20);
    network.runFor(1200);
    assertThat(survivor.getMessageIds()).containsExactly(oldId, newId);
    assertThat(survivor.resets).containsExactly(List.of(1, 1));
    assertThat(restarted.deliveries).isEmpty();
    assertThat(restarted.resets).isEmpty();
  }

  @Test
  void firstMessageOfASilentPeerThatRestartedNeedsNoHandshake() {
    TestNetwork network = new TestNetwork(3, SATELLITE.withLoss(0), SATELLITE.withLoss(0));
    Node survivor = network.getNode(0);
    Node restarted = network.getNode(1);
    network.monitorAll(Links.Interest.PAIR);
    network.runFor(2000);
    restarted.isPaused = true;
    survivor.sendMessage(1, Channel.PICTURE, 20_000);
    network.runFor(5000);

    restarted.restartNode();
    restarted.isPaused = false;
    int messageId = restarted.sendMessage(0, Channel.LOG, 20);
    network.runFor(350);

    assertThat(survivor.getMessageIds()).containsExactly(messageId);
    assertThat(survivor.resets).hasSize(1);
  }

  @Test
  void sessionsConvergeAfterRandomRestartsAndThenIgnoreReplays() {
    for (int seed = 0; seed < 150; seed++) {
      TestNetwork network = new TestNetwork(seed, SATELLITE.withLoss(0.1), SATELLITE);
      network.jitterMillis = 100;
      network.replayFraction = 0.5;
      Runnable exchange =
          () -> {
            network.monitorAll(Links.Interest.PAIR);
            if (network.random.nextInt(20) == 0) {
              network.nodes.forEach(node -> node.sendMessage(1 - node.id, Channel.LOG, 20));
            }
          };
      for (int round = 0; round < 6; round++) {
        network.getNode(network.random.nextInt(2)).restartNode();
        network.runFor(network.random.nextInt(1500), exchange);
      }
      network.runFor(7000, exchange);
      network.nodes.forEach(node -> node.resets.clear());
      List<Integer> messageIds =
          network.nodes.stream()
              .map(node -> node.sendMessage(1 - node.id, Channel.REQUEST, 20))
              .toList();
      network.runFor(15_000);
      for (Node node : network.nodes) {
        assertThat(node.resets).as("seed %d", seed).isEmpty();
        assertThat(node.getDeliveries(Channel.REQUEST))
            .as("seed %d", seed)
            .extracting(Delivery::messageId)
            .containsExactly(messageIds.get(1 - node.id));
      }
    }
  }

  @Test
  void queueOverflowResetsBothSides() {
    TestNetwork network = new TestNetwork(4, SATELLITE, SATELLITE);
    Node sender = network.getNode(0);
    int firstId = sender.sendMessage(1, Channel.LOG, 20);
    network.runFor(2000);
    byte[] message = new byte[PeerLink.MAX_QUEUED_BYTES / 4];
    for (int index = 0; index < 5; index++) {
      sender.links.sendMessage(1, Channel.LOG, message);
    }
    network.runFor(TestNetwork.STEP_MILLIS);
    assertThat(sender.resets).hasSize(1);
    assertThat(sender.links.getQueuedBytes(1, Channel.LOG)).isZero();
    int lastId = sender.sendMessage(1, Channel.LOG, 20);
    network.runFor(3000);
    assertThat(network.getNode(1).getMessageIds()).containsExactly(firstId, lastId);
    assertThat(network.getNode(1).resets).containsExactly(List.of(0, 1));
    assertThat(sender.resets).hasSize(1);
  }

  @Test
  void randomDatagramsAreCountedAndLeaveSessionIntact() {
    TestNetwork network = new TestNetwork(5, LOOPBACK, LOOPBACK, LOOPBACK);
    network.monitorAll(Links.Interest.PAIR);
    network.runFor(500);
    for (int index = 0; index < 50_000; index++) {
      byte[] datagram = new byte[network.random.nextInt(60)];
      network.random.nextBytes(datagram);
      network.getNode(1).links.onDatagram(0, datagram);
    }
    int messageId = network.getNode(0).sendMessage(1, Channel.LOG, 20);
    network.runFor(500);
    assertThat(network.getNode(1).getMessageIds()).containsExactly(messageId);
    assertThat(network.getNode(1).getCount("link_malformed_datagrams")).isPositive();
  }

  @Test
  void sendRejectsLocalPost() {
    assertThatThrownBy(
            () -> new TestNetwork(6, LOOPBACK).getNode(0).sendMessage(0, Channel.LOG, 20))
        .hasMessage("peerId 0 is the local post");
  }

  @Test
  void countersAccountForEveryWireByte() {
    TestNetwork network = new TestNetwork(7, SATELLITE, RADIO);
    network.monitorAll(Links.Interest.PAIR);
    network.runFor(
        10_000,
        () -> {
          network.getNode(0).fillCapacity(1);
          network.getNode(1).sendMessage(0, Channel.REQUEST, 20);
        });
    for (Node node : network.nodes) {
      assertThat(sumBytes(node, "link_sent_")).isEqualTo(node.sentBytes);
      assertThat(sumBytes(node, "link_received_")).isEqualTo(node.receivedBytes);
    }
  }

  private static long sumBytes(Node node, String prefix) {
    return node.counters.getSnapshot().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix) && entry.getKey().endsWith("_bytes"))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}

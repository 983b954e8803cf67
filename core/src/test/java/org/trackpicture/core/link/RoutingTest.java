package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.link.TestNetwork.Profile.RADIO;
import static org.trackpicture.core.link.TestNetwork.Profile.SATELLITE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.link.Links.Interest;
import org.trackpicture.core.link.TestNetwork.Node;

class RoutingTest {
  @ParameterizedTest
  @CsvSource({
    "true,true,true",
    "true,false,true",
    "false,true,true",
    "true,true,false",
    "true,false,false",
    "false,true,false"
  })
  void messagesTakeIntermediatePostOnlyWhileDirectPathIsCut(
      boolean cutsOutbound, boolean cutsInbound, boolean hasSession) {
    TestNetwork network = new TestNetwork(1, SATELLITE, SATELLITE, SATELLITE, SATELLITE);
    network.monitorAll(Interest.PAIR);
    network.runFor(hasSession ? 3000 : 0);
    if (cutsOutbound) {
      network.cutPath(0, 1);
    }
    if (cutsInbound) {
      network.cutPath(1, 0);
    }
    network.runFor(7000);
    assertExchangeDelay(network, cutsOutbound ? 600 : 300, cutsInbound ? 600 : 300);
    assertThat(network.getNode(0).links.isSuspected(1)).isFalse();
    assertThat(network.getNode(1).links.isSuspected(0)).isFalse();
    network.healAll();
    network.runFor(2000);
    assertExchangeDelay(network, 300, 300);
    assertThat(network.nodes).allMatch(node -> node.getCount("link_congestion_events") == 0);
  }

  @Test
  void messageToAPeersOldAddressIsSentAgainAsSoonAsThePeerHasMoved() {
    TestNetwork network =
        new TestNetwork(
            1, LossRecovery.RETRANSMISSION, List.of(SATELLITE.withLoss(0), SATELLITE.withLoss(0)));
    network.monitorAll(Interest.PAIR);
    network.runFor(3000);
    network.cutPath(0, 1);
    network.getNode(0).sendMessage(1, Channel.PICTURE, 200);
    network.runFor(350);
    network.healAll();
    network.getNode(0).links.onPeerMoved(1);
    network.runFor(350);
    assertThat(network.getNode(1).deliveries).hasSize(1);
  }

  @Test
  void routeChangesWhenIntermediatePostFails() {
    TestNetwork network = new TestNetwork(2, SATELLITE, SATELLITE, SATELLITE, SATELLITE);
    network.monitorAll(Interest.PAIR);
    network.cutPath(0, 1);
    network.cutPath(1, 0);
    network.isolatePost(3);
    network.runFor(8000);
    network.healAll();
    network.cutPath(0, 1);
    network.cutPath(1, 0);
    network.isolatePost(2);
    network.runFor(6000);
    assertExchangeDelay(network, 600, 600);
  }

  @Test
  void radioReachesUnmonitoredPeerThroughItsRelay() {
    TestNetwork network = new TestNetwork(3, RADIO, SATELLITE, SATELLITE);
    network.getNode(0).links.setInterest(2, Interest.PICTURE, true);
    network.cutPath(0, 1);
    network.cutPath(1, 0);
    int messageId = network.getNode(0).sendMessage(1, Channel.CONTROL, 50);
    network.runFor(10_000);
    assertThat(network.getNode(1).getMessageIds()).containsExactly(messageId);
  }

  @Test
  void deadPeerCostsRadioUnderOneKilobitPerSecond() {
    TestNetwork network = new TestNetwork(4, RADIO, SATELLITE, SATELLITE);
    Node radio = network.getNode(0);
    radio.links.setInterest(2, Interest.PICTURE, true);
    network.isolatePost(1);
    network.runFor(60_000);
    long baselineBytes = radio.sentBytes;
    radio.sendMessage(1, Channel.CONTROL, 50);
    network.runFor(60_000);
    assertThat((radio.sentBytes - 2 * baselineBytes) * 8 / 60).isLessThan(1000);
  }

  /** Asserts that most messages between posts 0 and 1 take the given propagation delays. */
  private static void assertExchangeDelay(
      TestNetwork network, long outboundMillis, long inboundMillis) {
    network.nodes.forEach(node -> node.deliveries.clear());
    for (int index = 0; index < 20; index++) {
      network.getNode(0).sendMessage(1, Channel.LOG, 2000);
      network.getNode(1).sendMessage(0, Channel.LOG, 2000);
      network.runFor(100);
    }
    network.runFor(3000);
    for (int id = 0; id < 2; id++) {
      long expectedMillis = id == 1 ? outboundMillis : inboundMillis;
      assertThat(network.getNode(id).deliveries).hasSize(20);
      assertThat(TestNetwork.getDelayPercentile(network.getNode(id).deliveries, 0.5))
          .isBetween(expectedMillis, expectedMillis + 50);
    }
  }
}

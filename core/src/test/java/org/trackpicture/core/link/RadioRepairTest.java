package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.link.TestNetwork.Profile.RADIO;
import static org.trackpicture.core.link.TestNetwork.Profile.SATELLITE;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.link.TestNetwork.Node;

/** Repairs from a fast post towards a radio. */
class RadioRepairTest {
  private static final String REPAIR_COUNTER = "link_sent_repair_bytes";

  private final TestNetwork network = new TestNetwork(1, SATELLITE, RADIO);
  private final Node relay = network.getNode(0);
  private final Node radio = network.getNode(1);

  private void sendTenMessagesPerSecond(Channel channel) {
    for (int count = 0; count < 1_200; count++) {
      relay.sendMessage(radio.id, channel, 300);
      network.runFor(100);
    }
  }

  @Test
  void pictureWithSpareCapacityNeedsNoRetransmission() {
    sendTenMessagesPerSecond(Channel.PICTURE);

    assertThat(radio.getCount("link_restored_segments")).isPositive();
    // A retransmission would take a round trip more than the path's 175 ms.
    assertThat(TestNetwork.getDelayPercentile(radio.deliveries, 0.99)).isLessThan(175 + 350);
  }

  @Test
  void pictureThatFillsTheLinkGetsNoRepairs() {
    network.runFor(5_000, () -> relay.fillCapacity(radio.id));
    long repairByteCount = relay.getCount(REPAIR_COUNTER);

    network.runFor(60_000, () -> relay.fillCapacity(radio.id));

    assertThat(relay.getCount(REPAIR_COUNTER)).isEqualTo(repairByteCount);
  }

  @Test
  void repairsOnHeartbeatsDoNotStarveThePictureOnALongPath() {
    TestNetwork longPath = new TestNetwork(1, SATELLITE.withDelay(280), RADIO.withRate(48));
    Node distantRelay = longPath.getNode(0);
    longPath.monitorAll(Links.Interest.PAIR);

    longPath.runFor(60_000, () -> distantRelay.fillCapacity(1));

    assertThat(distantRelay.getCount(REPAIR_COUNTER))
        .isLessThan(longPath.getNode(1).getDeliveredBytes() / 20);
  }

  @Test
  void backupSendsNoRepairsWhileTheRelayFillsTheLink() {
    TestNetwork withBackup = new TestNetwork(1, SATELLITE, RADIO, SATELLITE);
    Node backup = withBackup.getNode(2);
    withBackup.monitorAll(Links.Interest.PAIR);
    Runnable load = () -> withBackup.getNode(0).fillCapacity(1);
    withBackup.runFor(5_000, load);

    for (int count = 0; count < 100; count++) {
      backup.sendMessage(1, Channel.PICTURE, 300);
      withBackup.runFor(200, load);
    }

    assertThat(backup.getCount(REPAIR_COUNTER)).isZero();
  }

  @Test
  void postThatSendsNoPictureSendsNoRepairs() {
    sendTenMessagesPerSecond(Channel.LOG);

    assertThat(radio.deliveries).isNotEmpty();
    assertThat(relay.getCount(REPAIR_COUNTER)).isZero();
  }
}

package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.link.TestNetwork.Profile.SATELLITE;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.link.Links.Interest;
import org.trackpicture.core.link.TestNetwork.Node;

class ReceiveBacklogTest {
  private final TestNetwork network =
      new TestNetwork(1, SATELLITE, SATELLITE, SATELLITE, SATELLITE);
  private final Node node = network.getNode(0);

  @Test
  void risingDelayMeansASlowLink() {
    runWithRisingDelay(() -> {});
    assertThat(node.links.getMeasuredKbps()).isLessThan(AccessLink.SLOW_KBPS);
  }

  @Test
  void risingDelayDuringABacklogKeepsTheRate() {
    runWithRisingDelay(() -> node.links.onReceiveBacklog());
    assertThat(node.links.getMeasuredKbps()).isEqualTo(SATELLITE.kbps());
  }

  @Test
  void risingDelayKeepsTheRateOfAPostThatPollsTwiceASecond() {
    runWithRisingDelay(() -> node.isPaused = network.nowMillis % 450 != 0);
    assertThat(node.links.getMeasuredKbps()).isEqualTo(SATELLITE.kbps());
  }

  @Test
  void measurementResumesAfterABacklog() {
    node.links.onReceiveBacklog();
    runWithRisingDelay(() -> {});
    assertThat(node.links.getMeasuredKbps()).isLessThan(AccessLink.SLOW_KBPS);
  }

  @Test
  void longBacklogKeepsThePeersClockReadings() {
    network.monitorAll(Interest.PAIR);
    network.runFor(3000);
    long expectedMillis = node.links.getPeerWallOffsetMillis(1).orElseThrow();
    node.profile = node.profile.withDelay(14_000);

    // The delay outlasts its baseline. The round trip's limit of 4 s bounds the remaining error.
    network.runFor(90_000, () -> node.links.onReceiveBacklog());

    assertThat(node.links.getPeerWallOffsetMillis(1).orElseThrow())
        .isBetween(expectedMillis - 100, expectedMillis + 2000);
  }

  @Test
  void lateFirstClockReadingIsCorrectedDuringABacklog() {
    node.profile = node.profile.withDelay(2_000);
    network.monitorAll(Interest.PAIR);
    network.runFor(10_000, () -> node.links.onReceiveBacklog());
    node.profile = SATELLITE;
    network.runFor(20_000, () -> node.links.onReceiveBacklog());
    long offsetMillis = node.links.getPeerWallOffsetMillis(1).orElseThrow();

    network.runFor(10_000);

    long expectedMillis = node.links.getPeerWallOffsetMillis(1).orElseThrow();
    assertThat(offsetMillis).isBetween(expectedMillis - 100, expectedMillis + 100);
  }

  private void runWithRisingDelay(Runnable beforePoll) {
    network.monitorAll(Interest.PAIR);
    network.runFor(3000);
    network.runFor(
        3500,
        () -> {
          node.profile = node.profile.withDelay(node.profile.delayMillis() + 1);
          beforePoll.run();
        });
  }
}

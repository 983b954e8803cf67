package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LoadedClusters.assertLagsWithinLimit;
import static org.trackpicture.lab.simulator.LoadedClusters.getRelay;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.track.Precision;

/** A relay sends but receives nothing, and its backup has a long delay. Times are simulated. */
class OneWayRelayTest {
  private static final LinkClass GEOSTATIONARY = new LinkClass("geostationary", 10_000, 270, 0);
  private static final LinkClass LOW_ORBIT = new LinkClass("low orbit", 8_000, 30, 0);
  private static final LinkClass RADIO = new LinkClass("radio", 256, 60, 0);

  /** Keeps the near post, which is the radio's relay, from being its standby too. */
  private static RosterPost shareDomainOfNearPost(RosterPost post) {
    return new RosterPost(
        post.id(),
        post.name(),
        post.address(),
        post.publicKey(),
        post.linkKbps(),
        post.voter(),
        post.id() == 5 ? "p3" : post.failureDomain(),
        List.of(),
        false);
  }

  @Test
  void relayThatIsNotYetTheStandbyOfItsRadioIsReplacedInTime() {
    assertLagsWithinLimit(
        3,
        seed -> {
          LoadedCluster loaded =
              new LoadedCluster(
                  List.of(
                      GEOSTATIONARY,
                      GEOSTATIONARY,
                      GEOSTATIONARY,
                      LOW_ORBIT,
                      GEOSTATIONARY,
                      RADIO,
                      RADIO),
                  Precision.STANDARD,
                  300,
                  300,
                  2,
                  OneWayRelayTest::shareDomainOfNearPost,
                  seed);
          loaded.runForMillis(6_000);
          loaded.startWindow(7_000);
          loaded.runForMillis(1_000);
          Machine radio = loaded.cluster.getMachine(5);
          int relayId = getRelay(loaded, radio).postId;
          assertThat(loaded.getGrants())
              .filteredOn(grant -> grant.owner().postId() == radio.postId)
              .noneMatch(grant -> grant.standby().postId() == relayId);
          loaded.cluster.network.addCut((senderId, receiverId) -> receiverId == relayId);
          loaded.runForMillis(9_000);
          return loaded.lagMeter.getLagMillis(radio).getMaxValue();
        });
  }
}

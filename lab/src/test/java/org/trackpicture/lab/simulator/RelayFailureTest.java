package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.RADIO;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.track.Precision;

/** All times are simulated, so the results depend only on the seed. */
class RelayFailureTest {
  private static final int RADIO_ID = 4;

  private static LoadedCluster startCluster(long seed) {
    LoadedCluster loaded =
        new LoadedCluster(
            List.of(SATELLITE, SATELLITE, SATELLITE, SATELLITE, RADIO),
            Precision.STANDARD,
            300,
            100,
            seed);
    loaded.runForMillis(5_000);
    return loaded;
  }

  private static int getRelayId(LoadedCluster loaded) {
    return LoadedCluster.getStatus(loaded.cluster.getMachine(RADIO_ID)).picture().relayId();
  }

  @Test
  void deadRelayIsReplacedWithinThreeSeconds() {
    for (int seed = 1; seed <= 5; seed++) {
      LoadedCluster loaded = startCluster(seed);
      int relayId = getRelayId(loaded);
      loaded.cluster.getMachine(relayId).crashProcess();
      loaded.runForMillis(3_000);
      assertThat(getRelayId(loaded)).as("seed %d", seed).isNotIn(relayId, -1);
    }
  }

  @Test
  void shardsOfRadioMoveToItsNextRelayInOneEpoch() {
    for (int seed = 1; seed <= 5; seed++) {
      LoadedCluster loaded = startCluster(seed);
      loaded.runForMillis(5_000);
      List<Grant> grants =
          loaded.getGrants().stream().filter(grant -> grant.owner().postId() == RADIO_ID).toList();
      loaded.cluster.getMachine(getRelayId(loaded)).crashProcess();
      loaded.runForMillis(10_000);
      assertThat(grants).isNotEmpty();
      for (Grant previous : grants) {
        Grant grant = loaded.cluster.getGrant(previous.shard());
        assertThat(grant.standby().postId()).as("seed %d", seed).isEqualTo(getRelayId(loaded));
        assertThat(grant.epoch()).as("seed %d", seed).isEqualTo(previous.epoch() + 1);
      }
    }
  }

  @Test
  void relayIsKeptAcrossOwnOutagesOfAnyLength() {
    LoadedCluster loaded = startCluster(1);
    int relayId = getRelayId(loaded);
    SimulatedNetwork.Cut outage = SimulatedNetwork.Cut.createPartition(List.of(RADIO_ID));
    for (int outageMillis = 500; outageMillis < 20_000; outageMillis += outageMillis / 5) {
      loaded.cluster.network.addCut(outage);
      loaded.runForMillis(outageMillis);
      loaded.cluster.network.removeCut(outage);
      loaded.runForMillis(6_000);
      assertThat(getRelayId(loaded)).as("outageMillis %d", outageMillis).isEqualTo(relayId);
    }
  }
}

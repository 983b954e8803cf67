package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;

class RadioCatchUpTest {
  private static final int RADIO_ID = 3;

  private static boolean ownsShard(LoadedCluster loaded) {
    return loaded.getGrants().stream().anyMatch(grant -> grant.owner().postId() == RADIO_ID);
  }

  @Test
  void homeShardsReturnOnlyOnceTheRadioHasCaughtUp() {
    List<LinkClass> links =
        List.of(SATELLITE, SATELLITE, SATELLITE, new LinkClass("slow", 64, 25, 0.02));
    LoadedCluster loaded = new LoadedCluster(links, Precision.STANDARD, 12_000, 1_200, 1);
    Machine radio = loaded.cluster.getMachine(RADIO_ID);
    assertThat(ownsShard(loaded)).isTrue();
    loaded.cluster.network.addCut(Cut.createPartition(List.of(RADIO_ID)));
    loaded.runForMillis(20_000);
    assertThat(ownsShard(loaded)).isFalse();
    long outageLogBytes = getReceivedLogBytes(radio);

    loaded.cluster.network.removeAllCuts();
    loaded.cluster.scheduler.runUntil(
        () -> getReceivedLogBytes(radio) > outageLogBytes + 500, 100, Limits.CONVERGENCE_MILLIS);

    assertThat(LoadedCluster.getStatus(radio).picture().lagMillis()).isLessThan(5_000);
    assertThat(loaded.cluster.scheduler.runUntil(() -> ownsShard(loaded), 100, 20_000)).isTrue();
  }

  private static long getReceivedLogBytes(Machine machine) {
    return LoadedCluster.getStatus(machine).counters().get("link_received_log_bytes");
  }
}

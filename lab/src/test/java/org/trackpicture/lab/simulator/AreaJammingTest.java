package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.LONG_SATELLITE;
import static org.trackpicture.lab.simulator.LoadedClusters.startCluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;

/** One move of the jammer of {@code area-jamming}, in a smaller cluster. */
class AreaJammingTest {
  private static final LinkClass LINE_OF_SIGHT = new LinkClass("LINE_OF_SIGHT", 8_000, 35, 0.007);
  private static final LinkClass FIELD_RADIO = new LinkClass("FIELD_RADIO", 256, 100, 0.025);
  private static final int LINE_OF_SIGHT_ID = 6;
  private static final int RADIO_ID = 9;

  @Test
  void jammerMovesToBothStandbysOfARadio() {
    assertThat(measureStallMillis(2)).as("stall in ms").isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
  }

  /**
   * Measures the shards that the radio owns. The radio, the ingress and a quorum stay connected.
   */
  private static long measureStallMillis(long seed) {
    List<LinkClass> links = new ArrayList<>(Collections.nCopies(LINE_OF_SIGHT_ID, LONG_SATELLITE));
    links.addAll(Collections.nCopies(RADIO_ID - LINE_OF_SIGHT_ID, LINE_OF_SIGHT));
    links.addAll(Collections.nCopies(2, FIELD_RADIO));
    LoadedCluster loaded = startCluster(links, 200, seed);
    SimulatedCluster cluster = loaded.cluster;
    Cut firstCut = Cut.createPartition(List.of(LINE_OF_SIGHT_ID));
    cluster.network.addCut(firstCut);
    loaded.runForMillis(15_000);

    List<Grant> grants =
        loaded.getGrants().stream().filter(grant -> grant.owner().postId() == RADIO_ID).toList();
    cluster.network.removeCut(firstCut);
    for (Incarnation standby : grants.get(0).standbys()) {
      cluster.network.addCut(Cut.createPartition(List.of(standby.postId())));
    }
    return StallMeter.measureMaxStallMillis(
        cluster,
        cluster.getMachine(0),
        10_000,
        shard -> grants.stream().anyMatch(grant -> grant.shard() == shard));
  }
}

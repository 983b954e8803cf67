package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Precision;

/** A few line-of-sight posts attract the roles of a geostationary cluster, as in {@code field}. */
class NearPostsTest {
  private static final int DISTANT_POST_COUNT = 8;
  private static final int NEAR_POST_COUNT = 3;
  private static final int WINDOW_MILLIS = 5_000;
  private static final double MAX_UPLINK_USE = 0.85;

  @Test
  void lossOfARelayFillsNoUplinkAndDelaysNoFollower() {
    LoadedCluster loaded = startCluster(4_000, 3, 15_000, 4_000);
    loaded.runForMillis(15_000);
    Machine radio = loaded.cluster.getMachine(DISTANT_POST_COUNT + NEAR_POST_COUNT);
    loaded.cluster.getMachine(LoadedCluster.getStatus(radio).picture().relayId()).crashProcess();
    loaded.runForMillis(5_000);

    assertUplinksHaveRoom(loaded, 4_000);
  }

  @Test
  void narrowPostsShedWhatTheirLinksCannotCarry() {
    LoadedCluster loaded = startCluster(1_200, 2, 3_000, 3_000);
    loaded.runForMillis(25_000);

    assertUplinksHaveRoom(loaded, 1_200);
  }

  private static LoadedCluster startCluster(
      int nearKbps, int radioCount, int trackCount, int reportsPerSecond) {
    List<LinkClass> links =
        new ArrayList<>(Collections.nCopies(DISTANT_POST_COUNT, LinkClass.LONG_SATELLITE));
    links.addAll(Collections.nCopies(NEAR_POST_COUNT, new LinkClass("near", nearKbps, 30, 0.005)));
    links.addAll(Collections.nCopies(radioCount, LinkClass.RADIO));
    return new LoadedCluster(links, Precision.STANDARD, trackCount, reportsPerSecond, 1);
  }

  /** Checks the near posts' uplinks, and the lag of every fast post, for one window. */
  private static void assertUplinksHaveRoom(LoadedCluster loaded, int nearKbps) {
    List<Machine> machines = loaded.cluster.getMachines();
    long[] startBytes =
        machines.stream().mapToLong(machine -> machine.uplink.getTransmittedBytes()).toArray();
    loaded.startWindow(WINDOW_MILLIS);
    loaded.runForMillis(WINDOW_MILLIS);
    for (Machine near :
        machines.subList(DISTANT_POST_COUNT, DISTANT_POST_COUNT + NEAR_POST_COUNT)) {
      long byteCount = near.uplink.getTransmittedBytes() - startBytes[near.postId];
      assertThat((double) byteCount * Byte.SIZE / WINDOW_MILLIS / nearKbps)
          .as("uplink use of post %d", near.postId)
          .isLessThan(MAX_UPLINK_USE);
    }

    loaded.runForMillis(2_000);
    for (Machine fast : machines.subList(0, DISTANT_POST_COUNT + NEAR_POST_COUNT)) {
      if (fast.isUp()) {
        assertThat(loaded.lagMeter.getLagMillis(fast).getValueAtPercentile(99))
            .as("saved-to-shown p99 of post %d in ms", fast.postId)
            .isBetween(1L, 2_000L);
      }
    }
  }
}

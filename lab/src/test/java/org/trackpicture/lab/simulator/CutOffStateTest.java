package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;
import static org.trackpicture.lab.simulator.LoadedClusters.createLinks;
import static org.trackpicture.lab.simulator.LoadedClusters.getRelay;
import static org.trackpicture.lab.simulator.LoadedClusters.startCluster;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;

/** A post that hears peers but can get no updates from them must not state CONNECTED. */
class CutOffStateTest {
  private static final int POST_COUNT = 7;
  private static final int DETECTION_LIMIT_MILLIS = 6_000;

  @Test
  void radioThatOnlyReceivesIsCutOff() {
    LoadedCluster loaded = startCluster(createLinks(SATELLITE, 5, 2), 50, 1);
    assertOnlyPostIsCutOff(loaded, 5, (senderId, receiverId) -> senderId == 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void radioThatReachesOnlyRadiosIsCutOff(int fastCount) {
    LoadedCluster loaded =
        startCluster(createLinks(SATELLITE, fastCount, POST_COUNT - fastCount), 50, 1);
    assertOnlyPostIsCutOff(loaded, 5, createCutFromFastPosts(5, fastCount));
  }

  @Test
  void relayThatReachesOnlyRadiosIsCutOff() {
    LoadedCluster loaded = startCluster(createLinks(SATELLITE, 3, 4), 50, 1);
    int relayId = getRelay(loaded, loaded.cluster.getMachine(5)).postId;
    assertOnlyPostIsCutOff(loaded, relayId, createCutFromFastPosts(relayId, 3));
  }

  @Test
  void radiosWithAQuorumStayConnectedWhileAllFastPostsAreLost() {
    LoadedCluster loaded = startCluster(createLinks(SATELLITE, 2, 5), 50, 1);
    loaded.cluster.getMachine(0).crashProcess();
    loaded.cluster.getMachine(1).crashProcess();
    loaded.runForMillis(Limits.TAKEOVER_MILLIS);
    for (int step = 0; step < 100; step++) {
      loaded.runForMillis(100);
      assertThat(loaded.cluster.getMachines().subList(2, POST_COUNT))
          .allMatch(CutOffStateTest::isConnected);
    }
  }

  private static Cut createCutFromFastPosts(int postId, int fastCount) {
    return (senderId, receiverId) ->
        (senderId == postId && receiverId < fastCount)
            || (receiverId == postId && senderId < fastCount);
  }

  private static boolean isConnected(Machine machine) {
    return LoadedCluster.getStatus(machine).state() == PostStatus.State.CONNECTED;
  }

  private static void assertOnlyPostIsCutOff(LoadedCluster loaded, int postId, Cut cut) {
    loaded.cluster.network.addCut(cut);
    loaded.runForMillis(DETECTION_LIMIT_MILLIS);
    for (int millis = DETECTION_LIMIT_MILLIS; millis < 25_000; millis += 100) {
      assertThat(loaded.cluster.getMachines())
          .filteredOn(machine -> !isConnected(machine))
          .as("posts that are cut off after %d ms", millis)
          .containsExactly(loaded.cluster.getMachine(postId));
      loaded.runForMillis(100);
    }
    loaded.cluster.network.removeAllCuts();
    loaded.runForMillis(DETECTION_LIMIT_MILLIS);
    assertThat(loaded.cluster.getMachines()).allMatch(CutOffStateTest::isConnected);
  }
}

package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.ScriptedCluster.getStatus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.PostStatus;

/** A radio that starts has no relay yet, and must not contact the whole roster at once. */
class RadioStartTest {
  private static final int SATELLITE_COUNT = 48;
  private static final int VOTER_COUNT = 3;

  @Test
  void restartedRadioCatchesUpBeforeItHasContactedEachPeerInTurn() {
    List<LinkClass> linkClasses =
        new ArrayList<>(Collections.nCopies(SATELLITE_COUNT, LinkClass.SATELLITE));
    linkClasses.add(LinkClass.RADIO);
    ScriptedCluster script =
        new ScriptedCluster(
            new ClusterLayout(
                linkClasses, VOTER_COUNT, 1, 1, ClusterLayout.DEFAULT_EXPIRY_MILLIS, 20, 1_000),
            1);
    Machine radio = script.cluster.getMachine(SATELLITE_COUNT);
    radio.crashProcess();
    script.runForMillis(5_000);
    Set<Integer> peerIds = new HashSet<>();
    script.addCut(
        (senderId, receiverId) -> {
          if (senderId == radio.postId) peerIds.add(receiverId);
          return false;
        });

    radio.startProcess();
    script.runUntil("catch-up", () -> getStatus(radio).state() == PostStatus.State.CONNECTED);

    assertThat(peerIds).hasSizeLessThan(SATELLITE_COUNT);
    script.runUntil("contact with each peer", () -> peerIds.size() == SATELLITE_COUNT);
  }
}

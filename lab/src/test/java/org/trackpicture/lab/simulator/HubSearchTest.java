package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** How a radio that hears nobody searches for hubs in a roster that is too large to probe whole. */
class HubSearchTest {
  private static final int PEER_COUNT = 36;
  private static final int SATELLITE_COUNT = 3;

  @Test
  void isolatedRadioProbesABoundedNumberOfPeersAtATimeAndEachInTurn() {
    List<LinkClass> linkClasses =
        new ArrayList<>(Collections.nCopies(SATELLITE_COUNT, LinkClass.SATELLITE));
    linkClasses.addAll(Collections.nCopies(PEER_COUNT + 1 - SATELLITE_COUNT, LinkClass.RADIO));
    ScriptedCluster script =
        new ScriptedCluster(linkClasses, ClusterLayout.DEFAULT_EXPIRY_MILLIS, 1);
    Machine radio = script.cluster.getMachine(PEER_COUNT);
    List<Integer> datagramReceiverIds = new ArrayList<>();
    script.addCut(
        (senderId, receiverId) -> {
          if (senderId == radio.postId) datagramReceiverIds.add(receiverId);
          return senderId == radio.postId || receiverId == radio.postId;
        });
    script.runForMillis(10_000);
    datagramReceiverIds.clear();
    script.runForMillis(8_000);

    assertThat(Set.copyOf(datagramReceiverIds)).hasSize(PEER_COUNT);
    // Two heartbeats a second to all 36 peers would be 576 datagrams.
    assertThat(datagramReceiverIds).hasSizeLessThan(560);
    script.healAndConverge();
  }
}

package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.ScriptedCluster.getStatus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.PostStatus;

/** What the loss of a post costs the radios. Time is simulated, so only the seed matters. */
class ControlTrafficTest {
  /** With two radios the quorum is 7, so the fast voters have two to spare after one loss. */
  private static final int SATELLITE_COUNT = 10;

  private ScriptedCluster script;
  private Machine radio;
  private Machine otherRadio;

  private void startCluster(int standbyCount) {
    List<LinkClass> linkClasses =
        new ArrayList<>(Collections.nCopies(SATELLITE_COUNT, LinkClass.SATELLITE));
    linkClasses.addAll(List.of(LinkClass.RADIO, LinkClass.RADIO));
    script =
        new ScriptedCluster(
            ClusterLayout.of(linkClasses, ClusterLayout.DEFAULT_EXPIRY_MILLIS)
                .withStandbyCount(standbyCount),
            1);
    script.runForMillis(10_000);
    radio = script.cluster.getMachine(SATELLITE_COUNT);
    otherRadio = script.cluster.getMachine(SATELLITE_COUNT + 1);
  }

  /** Records the peers to which {@code sender} transmits from now on. */
  private List<Integer> recordReceivers(Machine sender) {
    List<Integer> receiverIds = new ArrayList<>();
    script.addCut(
        (senderId, receiverId) -> {
          if (senderId == sender.postId && !receiverIds.contains(receiverId)) {
            receiverIds.add(receiverId);
          }
          return false;
        });
    return receiverIds;
  }

  private static Grant getKnownGrant(Machine machine) {
    return getStatus(machine).shards().get(ScriptedCluster.SHARD).grant();
  }

  @Test
  void radioExchangesDatagramsOnlyWithItsHubsDuringATakeover() {
    startCluster(2);
    List<Integer> receiverIds = recordReceivers(radio);
    script.runForMillis(2_000);
    List<Integer> hubIds = List.copyOf(receiverIds);
    assertThat(hubIds).hasSize(2).doesNotContain(script.owner.postId);

    script.owner.crashProcess();
    script.runUntil("takeover", () -> script.getGrant().epoch() > script.initialEpoch);
    // Too short for the recovery by digests, which waits 1.5 s.
    script.runForMillis(1_000);
    assertThat(getKnownGrant(radio)).isEqualTo(script.getGrant());
    script.runForMillis(10_000);
    assertThat(receiverIds).isEqualTo(hubIds);
  }

  @Test
  void radiosVoteWhenUndetectedLossesLeaveTooFewFastVoters() {
    startCluster(2);
    script.owner.crashProcess();
    script.others.stream().limit(3).forEach(Machine::crashProcess);
    script.runUntil("takeover", () -> script.getGrant().epoch() > script.initialEpoch);
    assertThat(script.getGrant().owner().postId()).isEqualTo(script.members.get(2).postId);
    script.healAndConverge();
  }

  @ParameterizedTest
  @ValueSource(ints = {SATELLITE_COUNT, SATELLITE_COUNT + 1})
  void changesOfRelayReachEveryPostWithoutADatagramBetweenTheRadios(int radioId) {
    startCluster(2);
    Machine changingRadio = script.cluster.getMachine(radioId);
    List<Integer> receiverIds = recordReceivers(changingRadio);
    for (int lossCount = 1; lossCount <= 2; lossCount++) {
      Machine relay = script.getRelay(changingRadio);
      relay.crashProcess();
      script.runForMillis(10_000);

      int relayId = getStatus(changingRadio).picture().relayId();
      assertThat(relayId).isNotIn(relay.postId, -1);
      assertThat(script.cluster.getMachines().stream().filter(Machine::isUp))
          .allSatisfy(
              machine ->
                  assertThat(getStatus(machine).peers().get(radioId).relayId()).isEqualTo(relayId));
      if (lossCount == 1) {
        // After the second loss, the fast voters have no margin and the radios vote.
        assertThat(receiverIds).doesNotContain(radio.postId, otherRadio.postId);
      }
    }
  }

  @Test
  void radioLearnsTheLagOfARadioThatOnlyItsSecondHubHears() {
    startCluster(1);
    // The second hub precedes the relay, and becomes the only other post that can be a relay.
    int relayId = script.getRelay(radio).postId;
    for (int postId = 0; postId < SATELLITE_COUNT; postId++) {
      script
          .cluster
          .getMachine(postId)
          .getProcess()
          .getPost()
          .setDraining(Math.floorMod(relayId - postId, SATELLITE_COUNT) > 1);
    }
    script.runForMillis(60_000);
    List<Integer> hubIds = recordReceivers(radio);
    List<Integer> otherHubIds = recordReceivers(otherRadio);
    script.runForMillis(2_000);
    assertThat(otherHubIds)
        .containsAnyElementsOf(hubIds)
        .doesNotContain(script.getRelay(radio).postId);
    LongSupplier getLagMillis = () -> getStatus(radio).peers().get(otherRadio.postId).lagMillis();

    script.isolateForMillis(otherRadio, 10_000);
    script.runUntil("the lag is announced", () -> getLagMillis.getAsLong() > 0);
    script.runUntil("the lag is withdrawn", () -> getLagMillis.getAsLong() == 0);
  }

  @Test
  void radioTriesOneCandidateAndStaysConnectedWhenItsSecondHubIsLost() {
    startCluster(1);
    List<Integer> receiverIds = recordReceivers(radio);
    script.runForMillis(2_000);
    int relayId = script.getRelay(radio).postId;
    int hubId = receiverIds.stream().filter(postId -> postId != relayId).findAny().orElseThrow();
    script.cluster.getMachine(hubId).crashProcess();

    assertThat(
            script.cluster.scheduler.runUntil(
                () -> getStatus(radio).state() != PostStatus.State.CONNECTED, 20, 15_000))
        .isFalse();
    assertThat(receiverIds).hasSize(3);
  }
}

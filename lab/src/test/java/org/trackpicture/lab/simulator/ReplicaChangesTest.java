package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** One of two fast posts is lost, and the radio becomes the standby from its replica. */
class ReplicaChangesTest {
  private static final int TRACK_COUNT = 1_000;

  private final ScriptedCluster script =
      new ScriptedCluster(
          LoadedClusters.createLinks(LinkClass.SATELLITE, 2, 1),
          ClusterLayout.DEFAULT_EXPIRY_MILLIS,
          1);
  private final Machine radio = script.others.get(0);
  private final List<String> trackIds = script.saveTracks(script.owner, TRACK_COUNT);

  @Test
  void copyOfTheRadioHoldsEverySavedUpdateWhenTheOwnerIsLostToo() {
    saveDrop(0);
    script.runForMillis(3_000);
    script.isolateMachines(radio);
    saveDrop(1);
    script.cluster.network.removeAllCuts();
    script.standby.crashProcess();
    script.saveReport(script.owner);

    assertThat(script.getGrant().standby().postId()).isEqualTo(radio.postId);
    assertThat(
            ScriptedCluster.getStatus(radio).counters().getOrDefault("shard_states_received", 0L))
        .isLessThan(TRACK_COUNT / 10);

    script.standby.startProcess();
    script.runForMillis(3_000);
    script.owner.crashProcess();
    script.healAndConverge(script.owner);
    assertThat(script.getGrant().generation()).isZero();
    var picture = script.standby.getProcess().getPicture();
    assertThat(trackIds)
        .filteredOn(id -> picture.containsKey(id) && !picture.get(id).dropped())
        .isEqualTo(trackIds.subList(2, TRACK_COUNT));
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 1_050, 1_200, 1_350, 1_500})
  void sessionResetDuringTheTransferDoesNotStopTheShard(int delayMillis) {
    script.runForMillis(3_000);
    script.owner.crashProcess();
    script.runForMillis(delayMillis);
    radio.getProcess().getPost().resetSession(script.standby.postId);

    assertThat(script.saveReport(script.standby).epoch()).isGreaterThan(script.initialEpoch);
    script.healAndConverge(script.owner);
  }

  private void saveDrop(int trackIndex) {
    Request drop =
        new Request.Drop(trackIds.get(trackIndex), trackIndex + 1L, script.workload.createOrigin());
    assertThat(
            script.awaitResult(script.cluster.submitRequests(script.owner, List.of(drop)).get(0)))
        .isInstanceOf(Result.Saved.class);
  }
}

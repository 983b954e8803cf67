package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;

class RadioCatchUpTest {
  private static final int RADIO_ID = 4;

  private static boolean ownsShard(LoadedCluster loaded) {
    return loaded.getGrants().stream().anyMatch(grant -> grant.owner().postId() == RADIO_ID);
  }

  @Test
  void homeShardsReturnOnlyOnceTheRadioHasCaughtUp() {
    List<LinkClass> links =
        List.of(SATELLITE, SATELLITE, SATELLITE, SATELLITE, new LinkClass("slow", 64, 25, 0.02));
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

  /** The votes of so small a cluster take up to a third of a voter's link. */
  @ParameterizedTest
  @CsvSource({"false, 3000", "true, 4000"})
  void updatesAfterTheCatchUpOfARelayDoNotWaitForItsBacklog(boolean isVoter, int maxLagMillis) {
    List<LinkClass> links = LoadedClusters.createLinks(SATELLITE, RADIO_ID, 0);
    links.add(new LinkClass("slow", 32, 25, 0.02));
    LoadedCluster loaded =
        new LoadedCluster(
            links,
            Precision.STANDARD,
            5_000,
            1_000,
            2,
            post -> post.id() == RADIO_ID && !isVoter ? createNonVoter(post) : post,
            1);
    Machine radio = loaded.cluster.getMachine(RADIO_ID);
    loaded.runForMillis(50_000);
    int relayId = LoadedClusters.getRelay(loaded, radio).postId;
    loaded.cluster.network.addCut(Cut.createPartition(List.of(RADIO_ID, relayId)));
    loaded.runForMillis(20_000);
    List<TrackState> missedStates =
        List.copyOf(
            loaded.cluster.getMachine((relayId + 1) % RADIO_ID).getProcess().getPicture().values());

    loaded.cluster.network.removeAllCuts();
    loaded.cluster.scheduler.runUntil(
        () -> missedStates.stream().allMatch(state -> hasShown(radio, state)),
        200,
        Limits.CONVERGENCE_MILLIS);
    loaded.startWindow(3_000);
    loaded.runForMillis(12_000);

    assertThat(loaded.lagMeter.getLagMillis(radio).getTotalCount()).isGreaterThan(1_000);
    assertThat(loaded.lagMeter.getLagMillis(radio).getValueAtPercentile(99))
        .as("p99 of the lag")
        .isLessThan(maxLagMillis);
  }

  private static RosterPost createNonVoter(RosterPost post) {
    return new RosterPost(
        post.id(),
        post.name(),
        post.address(),
        post.publicKey(),
        post.linkKbps(),
        false,
        post.failureDomain(),
        List.of(),
        false);
  }

  private static boolean hasShown(Machine machine, TrackState state) {
    TrackState shown = machine.getProcess().getPicture().get(state.id());
    return state.dropped() || (shown != null && shown.version() >= state.version());
  }

  private static long getReceivedLogBytes(Machine machine) {
    return LoadedCluster.getStatus(machine).counters().get("link_received_log_bytes");
  }
}

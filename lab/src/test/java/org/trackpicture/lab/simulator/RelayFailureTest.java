package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.trackpicture.lab.simulator.LinkClass.RADIO;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Precision;

/** All times are simulated, so the results depend only on the seed. */
class RelayFailureTest {
  private static final int RADIO_ID = 4;

  private static LoadedCluster startCluster(long seed) {
    return startCluster(300, 100, seed);
  }

  private static LoadedCluster startCluster(int trackCount, int reportsPerSecond, long seed) {
    LoadedCluster loaded =
        new LoadedCluster(
            List.of(SATELLITE, SATELLITE, SATELLITE, SATELLITE, RADIO),
            Precision.STANDARD,
            trackCount,
            reportsPerSecond,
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

  private static long getRadioCount(LoadedCluster loaded, String name) {
    return LoadedCluster.getStatus(loaded.cluster.getMachine(RADIO_ID))
        .counters()
        .getOrDefault(name, 0L);
  }

  @Test
  void radioShowsUpdatesWithinTwoSecondsWhileItsRelayIsReplaced() {
    for (int seed = 1; seed <= 5; seed++) {
      LoadedCluster loaded = startCluster(seed);
      loaded.startWindow(10_000);
      loaded.runForMillis(5_000);
      long sourceChangeCount = getRadioCount(loaded, "picture_source_changes");

      loaded.cluster.getMachine(getRelayId(loaded)).crashProcess();
      loaded.runForMillis(10_000);

      Histogram lagMillis = loaded.lagMeter.getLagMillis(loaded.cluster.getMachine(RADIO_ID));
      // The meter also counts the few updates that only the lost post knew to be saved.
      assertThat(lagMillis.getValueAtPercentile(99)).as("seed %d", seed).isLessThan(1_700);
      assertThat(getRadioCount(loaded, "picture_source_changes") - sourceChangeCount)
          .as("subscriptions of seed %d", seed)
          .isZero();
    }
  }

  @Test
  void radioWithSixThousandTracksShowsUpdatesWithinTwoSecondsWhileItsRelayIsReplaced() {
    LoadedCluster loaded = startCluster(6_000, 2_000, 1);
    loaded.runForMillis(10_000);
    loaded.startWindow(4_000);
    loaded.runForMillis(1_000);

    loaded.cluster.getMachine(getRelayId(loaded)).crashProcess();
    loaded.runForMillis(8_000);

    assertThat(
            loaded
                .lagMeter
                .getLagMillis(loaded.cluster.getMachine(RADIO_ID))
                .getValueAtPercentile(99))
        .isLessThan(2_000);
    assertThat(getRadioCount(loaded, "picture_streams_resumed")).isEqualTo(1);
  }

  /** The radio's second standby is its first backup. A negative interval loses that post first. */
  @ParameterizedTest
  @ValueSource(ints = {-2_500, -1_000, 0, 700, 1_200, 2_500})
  void streamContinuesWhenTheRelayAndItsFirstBackupAreLost(int intervalMillis) {
    List<LinkClass> links = new ArrayList<>(Collections.nCopies(7, SATELLITE));
    links.set(RADIO_ID, RADIO);
    LoadedCluster loaded = new LoadedCluster(links, Precision.STANDARD, 300, 100, 1);
    loaded.runForMillis(10_000);
    long sourceChangeCount = getRadioCount(loaded, "picture_source_changes");
    Grant grant =
        loaded.getGrants().stream()
            .filter(any -> any.owner().postId() == RADIO_ID)
            .findAny()
            .orElseThrow();
    assertThat(grant.standby().postId()).isEqualTo(getRelayId(loaded));
    int firstIndex = intervalMillis < 0 ? 1 : 0;

    loaded.cluster.getMachine(grant.standbys().get(firstIndex).postId()).crashProcess();
    loaded.runForMillis(Math.abs(intervalMillis));
    loaded.cluster.getMachine(grant.standbys().get(1 - firstIndex).postId()).crashProcess();
    loaded.runForMillis(8_000);

    assertThat(getRadioCount(loaded, "picture_source_changes")).isEqualTo(sourceChangeCount);
    assertThat(LoadedCluster.getStatus(loaded.cluster.getMachine(RADIO_ID)).picture().lagMillis())
        .isLessThan(2_000);
  }

  @Test
  void stallOfTheRelayMakesTheRadioGetNoStateTwice() {
    for (int stallMillis : new int[] {300, 500, 700}) {
      LoadedCluster loaded = startCluster(1);
      loaded.runForMillis(5_000);
      Machine relay = loaded.cluster.getMachine(getRelayId(loaded));
      long receivedCount = getRadioCount(loaded, "picture_states_received");
      loaded.startWindow(10_000);

      relay.setPaused(true);
      loaded.runForMillis(stallMillis);
      relay.setPaused(false);
      loaded.runForMillis(10_000 - stallMillis);

      assertThat((double) (getRadioCount(loaded, "picture_states_received") - receivedCount))
          .as("stallMillis %d", stallMillis)
          .isCloseTo((double) loaded.lagMeter.getSavedCount(), withinPercentage(10));
      if (stallMillis <= 500) {
        assertThat(getRelayId(loaded)).isEqualTo(relay.postId);
      }
    }
  }

  @Test
  void shardsOfRadioMoveToItsNextRelayInOneEpochAndGainAStandbyInTheNext() {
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
        assertThat(grant.epoch()).as("seed %d", seed).isEqualTo(previous.epoch() + 2);
        assertThat(grant.standby()).as("seed %d", seed).isEqualTo(previous.getLastStandby());
        assertThat(grant.standbys()).hasSize(2);
      }
    }
  }

  @Test
  void replacedRelaySendsNoFramesAfterItsPause() {
    LoadedCluster loaded = startCluster(1);
    loaded.runForMillis(5_000);
    Machine relay = loaded.cluster.getMachine(getRelayId(loaded));
    // Each frame is copied to the backup, and the counters of frames include the logs.
    String counterName = "picture_mirror_bytes_sent";
    long byteCount = LoadedCluster.getStatus(relay).counters().getOrDefault(counterName, 0L);
    // The cut stands for a socket buffer that overflows before the radio closes the stream.
    SimulatedNetwork.Cut cut = SimulatedNetwork.Cut.createPartition(List.of(relay.postId));
    relay.setPaused(true);
    loaded.cluster.network.addCut(cut);
    loaded.runForMillis(10_000);

    loaded.cluster.network.removeCut(cut);
    relay.setPaused(false);
    loaded.runForMillis(3_000);

    assertThat(LoadedCluster.getStatus(relay).counters()).containsEntry(counterName, byteCount);
  }

  @Test
  void nextRelayPreparesAndRunsTheVoteOfARadioAmongManyVoters() {
    int radioId = 12;
    List<LinkClass> links = new ArrayList<>(Collections.nCopies(radioId, SATELLITE));
    links.add(RADIO);
    LoadedCluster loaded = new LoadedCluster(links, Precision.STANDARD, 300, 100, 1);
    loaded.runForMillis(8_000);
    Machine radio = loaded.cluster.getMachine(radioId);
    PostStatus before = LoadedCluster.getStatus(radio);

    loaded.cluster.getMachine(before.picture().relayId()).crashProcess();
    loaded.runForMillis(2_250);

    PostStatus after = LoadedCluster.getStatus(radio);
    assertThat(loaded.getGrants())
        .filteredOn(grant -> grant.owner().postId() == radioId)
        .allMatch(grant -> grant.standby().postId() == after.picture().relayId());
    String counterName = "link_sent_control_bytes";
    assertThat(after.counters().get(counterName))
        .isLessThan(before.counters().getOrDefault(counterName, 0L) + 1_500);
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

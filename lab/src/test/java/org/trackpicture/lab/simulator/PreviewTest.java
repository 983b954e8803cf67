package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;

/** A busy radio gets states before their commit. It must show only those that are then saved. */
@Execution(ExecutionMode.CONCURRENT)
class PreviewTest {
  private static final int FAST_POST_COUNT = 5;
  private static final LinkClass SLOW_RADIO = new LinkClass("slow", 48, 25, 0.02);

  private LoadedCluster loaded;
  private Machine radio;
  private Machine relay;

  /** Fast posts get no previews, and show every saved state before a radio can. */
  private static final class ShownAtAFastPostFirst implements Invariant {
    private final Set<TrackState> savedStates = new HashSet<>();

    @Override
    public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
      if (process.machine.postId < FAST_POST_COUNT) {
        savedStates.add(track);
      } else if (!savedStates.contains(track)) {
        throw createViolation("the radio shows " + track + ", which no fast post has shown");
      }
    }
  }

  private void startCluster(long seed) {
    List<LinkClass> links =
        List.of(SATELLITE, SATELLITE, SATELLITE, SATELLITE, SATELLITE, SLOW_RADIO);
    loaded = new LoadedCluster(links, Precision.STANDARD, 2_200, 4_400, seed);
    radio = loaded.cluster.getMachine(FAST_POST_COUNT);
    loaded.cluster.invariants.add(new ShownAtAFastPostFirst());
    loaded.runForMillis(19_000);
    long frameCount = getCount(radio, "picture_previews_received");
    loaded.runForMillis(1_000);
    relay = LoadedClusters.getRelay(loaded, radio);
    // Only a stream that has finished its first load takes previews.
    assertThat(getCount(radio, "picture_previews_received")).isGreaterThan(frameCount);
  }

  private static long getCount(Machine machine, String counterName) {
    return LoadedCluster.getStatus(machine).counters().getOrDefault(counterName, 0L);
  }

  private void assertRadioIsCurrent() {
    loaded.startWindow(3_000);
    loaded.runForMillis(6_000);
    assertThat(loaded.lagMeter.getLagMillis(radio).getTotalCount()).isGreaterThan(1_000);
    assertThat(loaded.lagMeter.getLagMillis(radio).getMaxValue()).as("lag in ms").isLessThan(2_500);
    assertThat(LoadedCluster.getStatus(radio).picture().lagMillis()).isLessThan(2_500);
    assertThat(getCount(radio, "picture_digest_mismatches")).isZero();
  }

  @Test
  void previewsWithoutAFaultNeedNoNewSubscription() {
    startCluster(1);

    loaded.runForMillis(15_000);

    assertRadioIsCurrent();
    assertThat(getCount(radio, "picture_digests_compared")).isPositive();
    assertThat(getCount(radio, "picture_previews_discarded")).isZero();
  }

  /** Lets one owner reach only the relay, so that its next entries are never saved. */
  private void fenceAnOwner(Consumer<Machine> laterFault) {
    int ownerId =
        loaded.getGrants().stream()
            .filter(grant -> !grant.getMemberIds().contains(relay.postId))
            .findFirst()
            .orElseThrow()
            .owner()
            .postId();
    Cut cut = (senderId, receiverId) -> senderId == ownerId && receiverId != relay.postId;
    loaded.cluster.network.addCut(cut);
    loaded.runForMillis(500);
    loaded.cluster.getMachine(ownerId).crashProcess();
    laterFault.accept(relay);
    loaded.runForMillis(15_000);
  }

  @Test
  void previewsOfAFencedOwnerAreNeverShown() {
    startCluster(1);

    fenceAnOwner(unused -> {});

    assertThat(getCount(radio, "picture_previews_discarded")).isPositive();
    assertRadioIsCurrent();
  }

  /** The sweep must reach a shard of that owner in time, so not every seed sends such a preview. */
  @Test
  void backupDoesNotReleaseThePreviewsOfAFencedOwner() {
    long discardedCount = 0;
    for (long seed = 1; seed <= 4; seed++) {
      startCluster(seed);

      fenceAnOwner(Machine::crashProcess);

      assertThat(getCount(radio, "picture_streams_resumed")).isPositive();
      discardedCount += getCount(radio, "picture_previews_discarded");
      // So slow a link needs longer for the backlog of two losses.
      loaded.runForMillis(5_000);
      assertRadioIsCurrent();
    }
    assertThat(discardedCount).isPositive();
  }

  @Test
  void radioIsCurrentFifteenSecondsAfterTheLossOfAnOwnerAndItsRelay() {
    for (long seed = 1; seed <= 4; seed++) {
      startCluster(seed);

      fenceAnOwner(Machine::crashProcess);

      assertRadioIsCurrent();
    }
  }

  @Test
  void backupReleasesTheSavedPreviewsOfALostRelay() {
    startCluster(1);
    long seededCount = getCount(radio, "picture_source_changes");

    relay.crashProcess();
    // The votes and copies take several seconds of so slow a link.
    loaded.runForMillis(20_000);

    assertThat(getCount(radio, "picture_streams_resumed")).isPositive();
    assertThat(getCount(radio, "picture_source_changes") - seededCount)
        .as("shards that were subscribed again")
        .isLessThanOrEqualTo(2);
    assertRadioIsCurrent();
  }
}

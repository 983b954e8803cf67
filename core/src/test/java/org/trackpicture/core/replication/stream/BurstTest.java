package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Lineage;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** One sensor creates 20,000 tracks a second, of which a radio carries about 1,000. */
class BurstTest {
  private record Update(TrackState state, long savedMillis) {}

  private static final int BURST_COUNT_PER_TICK = 200;

  private final FakeCluster cluster = FakeCluster.startWithCounts(3, 1);
  private final FakePost radio = cluster.getPost(3);
  private final Random random = new Random(1);
  private final List<String> burstIds = new ArrayList<>();
  private final ArrayDeque<Update> unshownUpdates = new ArrayDeque<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherSensorsAreNotDelayedByABurstOrItsRemoval(boolean isEverythingWatched) {
    radio.dissemination.setWatchedFilters(
        isEverythingWatched ? List.of(TrackFilter.ALL) : List.of());
    Attributes land = new Attributes(Domain.LAND, Affiliation.UNKNOWN, "", null, null);
    Attributes attributes =
        new Attributes(land.view(), Quality.NONE, "faulty", land.facts(), Lineage.NONE, false);

    runWithOtherSensor(
        2_000,
        () -> {
          for (int count = 0; count < BURST_COUNT_PER_TICK; count++) {
            String trackId = new UUID(random.nextLong(), random.nextLong()).toString();
            burstIds.add(trackId);
            cluster.saveUpdate(
                trackId,
                new Observation(
                    cluster.getWallMillis() / 100,
                    random.nextInt(800_000),
                    random.nextInt(800_000),
                    0,
                    0,
                    0),
                attributes,
                false);
          }
        });
    runWithOtherSensor(8_000, () -> {});
    assertThat(burstIds).filteredOn(radio.shownById::containsKey).hasSizeBetween(3_000, 20_000);
    assertThat(radio.dissemination.getStatus().lagMillis()).isGreaterThan(8_000);

    burstIds.forEach(cluster::saveDrop);
    runWithOtherSensor(5_000, () -> {});
    cluster.stopLoadAndConverge(2_000);
  }

  /** The other sensor also creates 100 tracks a second. */
  private void runWithOtherSensor(long durationMillis, Runnable burst) {
    cluster.load =
        () -> {
          burst.run();
          for (String trackId : List.of("new" + cluster.nowMillis, "old" + random.nextInt(100))) {
            unshownUpdates.add(new Update(cluster.saveReport(trackId), cluster.nowMillis));
          }
          unshownUpdates.removeIf(update -> radio.hasShown(update.state()));
          assertThat(cluster.nowMillis - unshownUpdates.getFirst().savedMillis()).isLessThan(1_500);
        };
    cluster.runFor(durationMillis);
  }
}

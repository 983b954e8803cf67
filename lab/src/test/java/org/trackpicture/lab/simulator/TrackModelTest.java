package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares three simulated posts with a {@link TrackModel} after each request of random histories,
 * across a restart and an expiry time. The property {@code model.clusters} sets the number of
 * clusters, which run {@link #HISTORY_COUNT} seeds each, from {@code model.first} on.
 */
class TrackModelTest {
  private static final int HISTORY_COUNT = 100;
  private static final int ID_COUNT = 4;
  private static final long EXPIRY_MILLIS = 300_000;

  /** A drop also covers the reports of the following 5 s. */
  private static final long ROUND_MILLIS = 6_000;

  private static final int ROUNDS_PER_PHASE = 30;

  /** Each level of a chain of merges ends at its own check for expired tracks. */
  private static final long SILENCE_MILLIS = EXPIRY_MILLIS + 72_000;

  private final List<ModelledHistory> histories = new ArrayList<>();
  private ScriptedCluster script;

  static IntStream getClusterSeeds() {
    int firstSeed = Integer.getInteger("model.first", 0);
    return IntStream.concat(
        IntStream.range(firstSeed, firstSeed + Integer.getInteger("model.clusters", 2)),
        IntStream.of(107));
  }

  @ParameterizedTest
  @MethodSource("getClusterSeeds")
  void postsShowWhatTheModelShows(int seed) {
    script =
        new ScriptedCluster(
            List.of(LinkClass.LAN, LinkClass.LAN, LinkClass.SATELLITE), EXPIRY_MILLIS, seed);
    SplittableRandom random = new SplittableRandom(seed);
    createHistories(seed, random);
    runRound(ModelledHistory::reportIds);
    int restartRound = random.nextInt(ROUNDS_PER_PHASE);
    for (int round = 0; round < ROUNDS_PER_PHASE; round++) {
      if (round == restartRound) {
        restartPost(script.cluster.getMachine(random.nextInt(3)));
      }
      runRound(ModelledHistory::submitRandomRequest);
    }

    runRound(ModelledHistory::reportIds);
    histories.forEach(ModelledHistory::startSilence);
    for (long millis = 0; millis < SILENCE_MILLIS; millis += 4 * ROUND_MILLIS) {
      histories.forEach(ModelledHistory::continueSilence);
      script.runForMillis(4 * ROUND_MILLIS);
    }
    runRound(ModelledHistory::endSilence);
    runRound(ModelledHistory::reportIds);

    for (int round = 0; round < ROUNDS_PER_PHASE; round++) {
      runRound(ModelledHistory::submitRandomRequest);
    }
  }

  @Test
  void postsShowNoIdThatTheModelHides() {
    postsShowWhatTheModelShows(103);
  }

  private void createHistories(int seed, SplittableRandom random) {
    SimulatedCluster cluster = script.cluster;
    for (int index = 0; index < HISTORY_COUNT; index++) {
      List<String> trackIds = new ArrayList<>();
      while (trackIds.size() < ID_COUNT) {
        int trackIndex = 1_000 + index * ID_COUNT + trackIds.size();
        trackIds.add(
            script.workload.getTrackId(random.nextInt(cluster.getShardCount()), trackIndex));
      }
      cluster.history.mergeableIds.addAll(trackIds);
      trackIds.forEach(id -> cluster.history.addPossibleDrop(id, Long.MAX_VALUE));
      histories.add(new ModelledHistory((long) seed * HISTORY_COUNT + index, cluster, trackIds));
    }
  }

  private void restartPost(Machine machine) {
    machine.crashProcess();
    script.runForMillis(ROUND_MILLIS);
    script.healAndConverge();
    histories.forEach(ModelledHistory::onTakeover);
  }

  private void runRound(Consumer<ModelledHistory> action) {
    histories.forEach(action);
    script.runForMillis(ROUND_MILLIS);
    for (Machine machine : script.cluster.getMachines()) {
      histories.forEach(history -> history.assertPicture(machine.getProcess().getPicture()));
    }
  }
}

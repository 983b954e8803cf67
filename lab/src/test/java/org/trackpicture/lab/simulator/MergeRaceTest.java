package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Merges, separations and reuses of four ids overlap each other. Meanwhile one of the ids, which is
 * never reused, gets an emergency, an amendment, and a breach that is then cancelled.
 */
class MergeRaceTest {
  private static final int GROUP_COUNT = 100;
  private static final int DURATION_MILLIS = 20_000;
  private static final int MERGE_REQUEST_COUNT = 25;

  private ScriptedCluster script;

  static IntStream getSeeds() {
    return TrackModelTest.getClusterSeeds();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void idKeepsItsAlertsAndItsAmendment(int seed) {
    script = new ScriptedCluster(Collections.nCopies(3, LinkClass.SATELLITE), 300_000, seed);
    List<Group> groups =
        IntStream.range(0, GROUP_COUNT).mapToObj(index -> new Group(seed, index)).toList();
    script.runForMillis(3_000);
    groups.forEach(Group::scheduleRequests);

    script.runForMillis(DURATION_MILLIS + 40_000);

    for (Machine machine : script.cluster.getMachines()) {
      groups.forEach(group -> group.assertPicture(machine.getProcess().getPicture()));
    }
  }

  private final class Group {
    private final SplittableRandom random;
    private final List<String> trackIds = new ArrayList<>();
    private final List<String> trace = new ArrayList<>();
    private final String keptId;

    Group(int seed, int index) {
      random = new SplittableRandom((long) seed * GROUP_COUNT + index);
      while (trackIds.size() < 4) {
        String id =
            script.workload.getTrackId(
                random.nextInt(script.cluster.getShardCount()),
                1_000 + 4 * index + trackIds.size());
        trackIds.add(id);
        script.cluster.history.mergeableIds.add(id);
        script.cluster.history.addPossibleDrop(id, Long.MAX_VALUE);
        submitRequest(createReport(id, null, Quality.NONE), result -> {});
      }
      keptId = trackIds.get(0);
    }

    void scheduleRequests() {
      for (int count = 0; count < MERGE_REQUEST_COUNT; count++) {
        scheduleAction(() -> submitRequest(createMergeOrReuse(), result -> {}));
      }
      scheduleAction(() -> saveRequest(createReport(keptId, "b-a-o-tbl", Quality.NONE), () -> {}));
      scheduleAction(
          () ->
              saveRequest(
                  new Request.Amendment(
                      keptId, 0, script.workload.createOrigin(), false, null, true, "BANDIT"),
                  () -> {}));
      scheduleAction(
          () -> saveRequest(createReport(keptId, "b-a-g", Quality.NONE), this::cancelBreach));
    }

    private void cancelBreach() {
      saveRequest(
          Request.Withdrawal.createCancellation(
              keptId, "geofence", getTimeMillis(), AlertKind.BREACH),
          () -> {});
    }

    private void scheduleAction(Runnable action) {
      script.cluster.scheduler.scheduleAfterMillis(random.nextInt(DURATION_MILLIS), action);
    }

    private Request createMergeOrReuse() {
      int index = random.nextInt(trackIds.size());
      int choice = random.nextInt(10);
      if (choice < 2 && index > 0) {
        return createReport(trackIds.get(index), null, Quality.NONE.withNewTrack());
      }
      String otherId = choice < 5 ? "" : trackIds.get((index + random.nextInt(1, 4)) % 4);
      return new Request.Merge(trackIds.get(index), 0, script.workload.createOrigin(), 0, otherId);
    }

    /** Repeats {@code request} until it is saved or superseded. */
    private void saveRequest(Request request, Runnable onSaved) {
      submitRequest(
          request,
          result -> {
            if (result instanceof Result.Refused || result instanceof Result.Unknown) {
              script.cluster.scheduler.scheduleAfterMillis(
                  200, () -> saveRequest(request, onSaved));
            } else {
              onSaved.run();
            }
          });
    }

    private void submitRequest(Request request, Consumer<Result> onResult) {
      long sentMillis = getTimeMillis();
      script
          .cluster
          .getMachine(random.nextInt(3))
          .getProcess()
          .submitRequests(
              List.of(request),
              results -> {
                trace.add(
                    sentMillis
                        + " to "
                        + getTimeMillis()
                        + " "
                        + request
                        + " got "
                        + results.get(0));
                onResult.accept(results.get(0));
              });
    }

    void assertPicture(Map<String, TrackState> picture) {
      List<String> lines = new ArrayList<>(trace);
      trackIds.forEach(id -> lines.add("shown: " + picture.get(id)));
      String description = String.join("\n", lines);
      Map<String, TrackState> tracksById = new HashMap<>();
      List<String> shownIds = new ArrayList<>();
      for (TrackState track :
          trackIds.stream().map(picture::get).filter(state -> !state.dropped()).toList()) {
        List<String> ids = new ArrayList<>(track.attributes().getMergedIds());
        ids.add(track.id());
        ids.forEach(id -> tracksById.put(id, track));
        shownIds.addAll(ids);
        assertThat(track.attributes().getMerges())
            .as("incomplete merges of %s%n%s", track.id(), description)
            .noneMatch(
                merge ->
                    merge.phase() == MergeState.Phase.MERGING
                        || merge.phase() == MergeState.Phase.SEPARATING);
        assertThat(track.attributes().alerts().stream().map(Alert::kind).toList())
            .as("alerts of %s%n%s", track.id(), description)
            .isEqualTo(ids.contains(keptId) ? List.of(AlertKind.EMERGENCY) : List.of());
      }
      assertThat(shownIds)
          .as("shown ids%n%s", description)
          .containsExactlyInAnyOrderElementsOf(trackIds);
      assertThat(tracksById.get(keptId).attributes().operatorLabel())
          .as("amendment of %s%n%s", keptId, description)
          .isEqualTo("BANDIT");
    }

    private Request createReport(String trackId, String cotType, Quality quality) {
      long time = script.cluster.settings.precision().toTime(getTimeMillis());
      return new Request.Report(
          trackId,
          new Observation(time, 500_000, 100_000, 100, 0, 0),
          "sensor of " + trackId,
          new Description(Domain.AIR, null, null, cotType),
          quality);
    }

    private long getTimeMillis() {
      return script.cluster.scheduler.getTrueWallMillis();
    }
  }
}

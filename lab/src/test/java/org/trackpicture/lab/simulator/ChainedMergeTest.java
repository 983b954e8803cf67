package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** Three ids in the shards of different owners. The third is merged with the first one's alias. */
class ChainedMergeTest {
  private final ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
  private final SimulatedCluster cluster = script.cluster;
  private final List<String> trackIds =
      Stream.of(1, 2, 3).map(shard -> script.workload.getTrackId(shard, 100)).sorted().toList();
  private final String primaryId = trackIds.get(0);

  @Test
  void idThatIsMergedWithAnAliasIsShownUntilThePrimaryListsIt() {
    for (String id : trackIds) {
      cluster.history.mergeableIds.add(id);
      cluster.history.addPossibleDrop(id, Long.MAX_VALUE);
      submitRequest(script.workload.createReport(id, 0));
    }
    script.runForMillis(3_000);
    assertThat(mergeTracks(trackIds.get(1), primaryId)).as("gaps of the first merge").isEmpty();
    script.runForMillis(3_000);

    assertThat(mergeTracks(trackIds.get(2), trackIds.get(1)))
        .as("posts that neither show nor list the third id at some time")
        .isEmpty();
  }

  /** Returns the posts that dropped {@code aliasId} before {@link #primaryId} listed it. */
  private Set<Machine> mergeTracks(String aliasId, String otherId) {
    submitRequest(
        new Request.Merge(
            aliasId, Request.NO_OPERATION_ID, script.workload.createOrigin(), 0, otherId));
    Set<Machine> machinesWithGap = new LinkedHashSet<>();
    script.runUntil(
        "every post lists " + aliasId,
        () -> {
          List<Machine> pendingMachines =
              cluster.getMachines().stream()
                  .filter(
                      machine ->
                          !getTrack(machine, primaryId)
                              .attributes()
                              .getMergedIds()
                              .contains(aliasId))
                  .toList();
          pendingMachines.stream()
              .filter(machine -> getTrack(machine, aliasId).dropped())
              .forEach(machinesWithGap::add);
          return pendingMachines.isEmpty();
        });
    return machinesWithGap;
  }

  private void submitRequest(Request request) {
    script
        .owner
        .getProcess()
        .submitRequests(
            List.of(request),
            results -> assertThat(results).singleElement().isInstanceOf(Result.Saved.class));
  }

  private static TrackState getTrack(Machine machine, String trackId) {
    return machine.getProcess().getPicture().get(trackId);
  }
}

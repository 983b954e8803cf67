package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** A restarted owner recognizes the undated positions from before and during its absence. */
class RestartedOwnerCopyTest {
  private final ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);

  @Test
  void copyDoesNotMoveTheTrackBack() {
    // These make the history longer than one chunk.
    script.cluster.submitRequests(
        script.others.get(0),
        IntStream.range(0, 3_000).mapToObj(index -> createReport("other" + index, 54)).toList());
    script.runForMillis(5_000);
    assertThat(submitReport(54.000)).isInstanceOf(Result.Saved.class);
    script.owner.crashProcess();
    script.runForMillis(10_000);
    assertThat(submitReport(54.001)).isInstanceOf(Result.Saved.class);
    assertThat(submitReport(54.002)).isInstanceOf(Result.Saved.class);
    script.owner.startProcess();
    for (Machine machine : script.cluster.getMachines()) {
      script.runForMillis(20_000);
      machine.crashProcess();
      machine.startProcess();
    }
    script.runForMillis(20_000);

    assertThat(submitCopy(54.000)).isInstanceOf(Result.Superseded.class);
    assertThat(submitCopy(54.001)).isInstanceOf(Result.Superseded.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyIsRecognizedAfterAllPostsRestart(boolean writesCheckpoints) {
    for (double latitude : new double[] {54.000, 54.001, 54.002}) {
      assertThat(submitReport(latitude)).isInstanceOf(Result.Saved.class);
    }
    if (writesCheckpoints) {
      script.cluster.getMachines().forEach(machine -> machine.disk.requestCheckpoint());
      script.runForMillis(5_000);
    }
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.cluster.getMachines().forEach(Machine::startProcess);
    script.runForMillis(20_000);

    assertThat(submitCopy(54.001)).isInstanceOf(Result.Superseded.class);
    script.runForMillis(1_000);
    assertThat(submitCopy(54.000)).isInstanceOf(Result.Superseded.class);
  }

  private Result submitCopy(double latitude) {
    // The invariants order reports only by their times, so they would reject a superseded copy.
    List<Result> results = new ArrayList<>();
    script
        .others
        .get(0)
        .getProcess()
        .submitRequests(List.of(createReport(script.trackId, latitude)), results::addAll);
    script.runUntil("the copy has a result", () -> !results.isEmpty());
    return results.get(0);
  }

  private Result submitReport(double latitude) {
    script.runForMillis(1_000);
    return script.awaitResult(
        script
            .cluster
            .submitRequests(script.others.get(0), List.of(createReport(script.trackId, latitude)))
            .get(0));
  }

  private Request createReport(String trackId, double latitude) {
    long nowMillis = script.cluster.scheduler.getTrueWallMillis();
    Observation observation =
        script
            .cluster
            .settings
            .precision()
            .roundObservation(nowMillis, latitude, 18, Double.NaN, 10, Double.NaN);
    return new Request.Report(
        trackId,
        observation,
        "feed",
        Description.NONE,
        new Quality(Accuracy.NONE, 0, false, true, ""));
  }
}

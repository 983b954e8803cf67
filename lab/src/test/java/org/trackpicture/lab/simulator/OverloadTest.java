package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.testing.ExpectedFailure;

class OverloadTest {
  private static final int STEP_MILLIS = 100;

  private int trackIndex;

  @Test
  void floodAtARadioDisplacesNeitherOperatorsNorAnotherSensor() {
    ScriptedCluster script = ScriptedCluster.createWithRadio(1);
    Machine radio = script.cluster.getMachine(4);
    script.saveReport(radio);
    // The requests below bypass the simulator's record of submissions, to name their clients.
    script.cluster.invariants.removeIf(OverloadTest::needsHistory);
    List<Result> flood = new ArrayList<>();
    List<Result> others = new ArrayList<>();
    for (int step = 0; step < 150; step++) {
      submitReports(script, radio, "flood", 320, flood);
      submitReports(script, radio, "sensor", 1, others);
      Request amendment =
          new Request.Amendment(
              script.trackId,
              step,
              script.workload.createOrigin(),
              false,
              null,
              true,
              "label" + step);
      radio.getProcess().getPost().submitRequests("flood", 0, List.of(amendment), others::addAll);
      script.runForMillis(STEP_MILLIS);
    }
    script.runForMillis(5_000);

    assertThat(others).hasSize(300).allMatch(Result.Saved.class::isInstance);
    assertThat(countResults(flood, Result.Saved.class)).isGreaterThan(3_000);
    assertThat(countResults(flood, Result.Unknown.class)).isZero();
  }

  @Test
  void alertsInsideAFloodAtARadioAreSaved() {
    ScriptedCluster script = ScriptedCluster.createWithRadio(1);
    Machine radio = script.cluster.getMachine(4);
    script.saveReport(radio);
    script.cluster.invariants.removeIf(OverloadTest::needsHistory);
    List<Result> reportResults = new ArrayList<>();
    List<Result> alertResults = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      List<Request> requests = new ArrayList<>();
      for (int count = 0; count < 320; count++)
        requests.add(script.workload.createReport("pool:" + trackIndex++ % 5_000, 0));
      Request.Report report = script.workload.createReport("alert:" + step, 0);
      requests.add(
          new Request.Report(
              report.trackId(),
              report.observation(),
              "",
              new Description(null, null, null, "b-a-o-tbl"),
              report.quality()));
      radio
          .getProcess()
          .getPost()
          .submitRequests(
              "flood",
              0,
              requests,
              results -> {
                reportResults.addAll(results.subList(0, 320));
                alertResults.add(results.get(320));
              });
      script.runForMillis(STEP_MILLIS);
    }
    script.runForMillis(5_000);

    assertThat(alertResults).hasSize(100).allMatch(Result.Saved.class::isInstance);
    assertThat(countResults(reportResults, Result.Refused.class)).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void postWhoseUplinkIsFullRefusesWhatItCannotCarry(long seed) {
    List<Result> results = floodUplink(1_500, 20_000, seed);

    assertThat(results.size()).isEqualTo(400_000);
    assertThat(countResults(results, Result.Saved.class)).isGreaterThan(150_000);
    assertThat(countResults(results, Result.Refused.class)).isGreaterThan(100_000);
    assertThat(countResults(results, Result.Unknown.class)).isZero();
  }

  @Test
  @ExpectedFailure(bug = "slow-link-results-unknown", message = "unknown results")
  void fallOfAFullUplinkLeavesNoResultUnknown() {
    assertThat(countResults(floodUplink(1_500, 30_000, 1), Result.Unknown.class))
        .as("unknown results at 1,500 kbit/s")
        .isZero();
    assertThat(countResults(floodUplink(500, 20_000, 1), Result.Unknown.class))
        .as("unknown results at 500 kbit/s")
        .isZero();
  }

  /** A report takes about 100 bits, and reports may use half of the uplink. */
  @Test
  void postWhoseUplinkFallsToARadiosRateKeepsUsingIt() {
    assertThat(countResults(floodUplink(500, 20_000, 1), Result.Saved.class)).isGreaterThan(30_000);
  }

  /** Returns the results of 20 s of reports at a post whose uplink has just fallen. */
  private List<Result> floodUplink(int uplinkKbps, int reportsPerSecond, long seed) {
    ScriptedCluster script = ScriptedCluster.createSatellites(8, seed);
    script.cluster.invariants.removeIf(OverloadTest::needsHistory);
    List<Result> results = new ArrayList<>();
    script.others.get(0).uplink.setLinkClass(new LinkClass("full", uplinkKbps, 150, 0));
    for (int step = 0; step < 200; step++) {
      submitReports(
          script, script.others.get(0), "sensor", reportsPerSecond * STEP_MILLIS / 1_000, results);
      script.runForMillis(STEP_MILLIS);
    }
    script.runForMillis(5_000);
    return results;
  }

  private void submitReports(
      ScriptedCluster script,
      Machine machine,
      String clientId,
      int reportCount,
      List<Result> results) {
    List<Request> reports =
        Stream.<Request>generate(
                () -> script.workload.createReport("pool:" + trackIndex++ % 5_000, 0))
            .limit(reportCount)
            .toList();
    machine.getProcess().getPost().submitRequests(clientId, 0, reports, results::addAll);
  }

  private static long countResults(List<Result> results, Class<? extends Result> kind) {
    return results.stream().filter(kind::isInstance).count();
  }

  static boolean needsHistory(Invariant invariant) {
    return !(invariant instanceof SingleDecision
        || invariant instanceof SingleOwnerPerEpoch
        || invariant instanceof MonotonicPicture);
  }
}

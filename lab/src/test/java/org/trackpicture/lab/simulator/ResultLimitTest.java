package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.LONG_SATELLITE;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;
import static org.trackpicture.lab.simulator.LoadedClusters.createLinks;
import static org.trackpicture.lab.simulator.LoadedClusters.startCluster;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.track.Result;
import org.trackpicture.lab.simulator.LoadedCluster.ResultCounts;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;
import org.trackpicture.testing.ExpectedFailure;

/** A valid report must get a definite result within 5 s. All times are simulated. */
class ResultLimitTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void cutPathBetweenIdlePostsCausesNoOverload(long seed) {
    ScriptedCluster script = ScriptedCluster.createUniform(LONG_SATELLITE, 5, seed);
    script.runForMillis(10_000);
    Machine ingress = script.others.get(0);
    List<Submission> reports = new ArrayList<>();
    script.cluster.scheduler.scheduleAfterMillis(
        2_000, () -> script.addCut(Cut.createBetween(ingress.postId, script.owner.postId)));

    for (int index = 0; index < 1_000; index++) {
      reports.add(
          script.workload.submitReport(
              ingress, script.workload.getTrackId(ScriptedCluster.SHARD, index % 50)));
      script.runForMillis(20);
    }

    assertThat(
            reports.stream()
                .map(script::awaitResult)
                .filter(Result.Refused.class::isInstance)
                .count())
        .as("refused reports")
        .isZero();
  }

  /**
   * At this round trip, the loss of a first ballot takes longer than a report's deadline. So does
   * the loss of any member if the report has to travel to its owner.
   */
  @Test
  void busyShardRefusesNoReportWhileItsStandbyIsReplaced() {
    LoadedCluster loaded =
        startCluster(createLinks(new LinkClass("narrow", 2_000, 300, 0.005), 4, 0), 100, 1);
    int shard = loaded.addBusyShard(6_000, 6_000, 1);
    loaded.runForMillis(8_000);

    loaded.startWindow(8_000);
    int lostId = loaded.cluster.getGrant(shard).standby().postId();
    List<Integer> slowShards =
        loaded.getGrants().stream()
            .filter(
                grant ->
                    grant.getBallotOwner().postId() == lostId
                        || (grant.owner().postId() != 0 && grant.getMemberIds().contains(lostId)))
            .map(Grant::shard)
            .toList();
    loaded.cluster.getMachine(lostId).crashProcess();
    loaded.runForMillis(8_000);

    ResultCounts results = loaded.getResultCounts(loaded.cluster.getMachine(0));
    assertThat(results.overloadedCount + results.otherRefusedCount).as("refused reports").isZero();
    assertThat(results.failedShards).as("shards with failed reports").isSubsetOf(slowShards);
  }

  @Test
  @ExpectedFailure(bug = "processor-overload", message = "time to the result")
  void postWithLittleProcessorTimeAnswersWithinFiveSeconds() {
    LoadedCluster loaded = startCluster(createLinks(SATELLITE, 4, 0), 1_000, 1);
    Machine starved = loaded.cluster.getMachine(0);
    starved.processor.setCores(0.002);
    loaded.runForMillis(5_000);

    Submission report = new Workload(loaded.cluster).submitReport(starved, "p1/late");
    loaded.cluster.scheduler.runUntil(() -> report.result != null, 50, 60_000);

    assertThat(loaded.cluster.scheduler.getMillis() - report.submittedAtMillis)
        .as("time to the result")
        .isLessThanOrEqualTo(ResultWithinDeadline.DEADLINE_MILLIS);
  }

  /**
   * The guarantees have the arithmetic: a result that an owner's loss, or a vote of two phases,
   * holds back for this long misses its deadline. No other report may fail.
   */
  @ParameterizedTest
  @CsvSource({"0, -2000, -100", "1, 0, 0", "2, -1400, -400"})
  void onlyReportsOnTheirWayToALostMemberEndUnknown(
      int memberIndex, long fromMillis, long untilMillis) {
    ScriptedCluster script = ScriptedCluster.createUniform(LONG_SATELLITE, 5, 1);
    script.runForMillis(10_000);
    long lossMillis = script.cluster.scheduler.getMillis() + 3_000;
    script.cluster.scheduler.scheduleAfterMillis(
        3_000, script.members.get(memberIndex)::crashProcess);
    List<Submission> reports = new ArrayList<>();
    for (int index = 0; index < 160; index++) {
      reports.add(
          script.workload.submitReport(
              script.others.get(0), script.workload.getTrackId(ScriptedCluster.SHARD, index)));
      script.runForMillis(50);
    }

    assertThat(reports).map(script::awaitResult).noneMatch(Result.Refused.class::isInstance);
    assertThat(reports)
        .filteredOn(report -> !(report.result instanceof Result.Saved))
        .map(report -> report.submittedAtMillis - lossMillis)
        .as("times of the unsaved reports, relative to the loss")
        .allMatch(millis -> millis >= fromMillis && millis < untilMillis);
  }

  @Test
  void newestMemberSupersedesARetryThatIsYoungerThanItsLog() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    script.saveReport(script.owner);
    script.standby.crashProcess();
    script.runUntil(
        "the standby is replaced", () -> script.getGrant().epoch() > script.initialEpoch);
    Machine ingress =
        script.others.stream()
            .filter(machine -> !script.getGrant().getMemberIds().contains(machine.postId))
            .findFirst()
            .orElseThrow();
    script.runForMillis(500);

    List<Submission> reports =
        script.cluster.submitRequests(
            ingress,
            List.of(
                script.workload.createReport(script.trackId, -20_000),
                script.workload.createReport(
                    script.workload.getTrackId(ScriptedCluster.SHARD, 1), 0)));
    script.owner.crashProcess();

    assertThat(script.awaitResult(reports.get(0))).isInstanceOf(Result.Superseded.class);
    assertThat(script.awaitResult(reports.get(1))).isInstanceOf(Result.Saved.class);
  }

  @Test
  @ExpectedFailure(bug = "reports-fail-during-takeover", message = "failed reports")
  void noReportFailsWhileALostPostIsReplaced() {
    LoadedCluster loaded =
        startCluster(createLinks(new LinkClass("narrow", 2_000, 300, 0.005), 4, 0), 100, 1);
    int shard = loaded.addBusyShard(6_000, 6_000, 1);
    loaded.runForMillis(8_000);

    loaded.startWindow(8_000);
    loaded.cluster.getMachine(loaded.cluster.getGrant(shard).standby().postId()).crashProcess();
    loaded.runForMillis(8_000);

    ResultCounts results = loaded.getResultCounts(loaded.cluster.getMachine(0));
    assertThat(results.getTotalCount() - results.acceptedCount).as("failed reports").isZero();
  }
}

package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

@ParameterizedClass
@ValueSource(ints = {1, 2})
class FencedResultsTest {
  private final int standbyCount;

  FencedResultsTest(int standbyCount) {
    this.standbyCount = standbyCount;
  }

  @Test
  void resultOfTheFencedPostsIsNamedAsVoidAndBelongsToAnotherHistory() {
    ScriptedCluster script = ScriptedCluster.createLanGroups(standbyCount, standbyCount + 2);
    script.saveReport(script.owner);
    Machine survivor = script.others.get(0);
    List<Machine> fenced =
        script.cluster.getMachines().stream()
            .filter(other -> other != script.owner && other != survivor)
            .toList();
    script.isolateMachines(script.owner, survivor);
    Request.Report report = script.workload.createReport(script.trackId, 200);
    script.awaitResult(script.cluster.submitRequests(script.owner, List.of(report)).get(0));
    script.saveReport(script.standby);
    Result.Superseded voided =
        (Result.Superseded)
            script.awaitResult(
                script.cluster.submitRequests(script.standby, List.of(report)).get(0));
    History fencedHistory = Histories.getHistory(script.standby);
    script.cluster.history.setLossPermitted(true);
    fenced.forEach(Machine::crashProcess);
    script.runForMillis(10_000);
    List<String> names = fenced.stream().map(Machine::toString).sorted().toList();
    AdminResult outcome =
        ForcedRosterTest.executeCommand(
            script, survivor, new AdminCommand.ForceRoster(names, false));
    script.runForMillis(20_000);

    History history = Histories.getHistory(survivor);
    assertThat(outcome.detail()).contains("every result that " + String.join(", ", names), "void");
    assertThat(history.getIdOfEpoch(voided.epoch()))
        .isEqualTo(fencedHistory.id())
        .isNotEqualTo(history.id());
    assertThat(history.getIdOfEpoch(script.saveReport(survivor).epoch())).isEqualTo(history.id());
  }

  /** As in the previous test, the surviving owner has an update that was never acknowledged. */
  @Test
  void reportThatOnlyTheFencedStandbyShowedIsKept() {
    ScriptedCluster script = ScriptedCluster.createLanGroups(standbyCount, standbyCount + 2);
    script.saveReport(script.owner);
    Machine survivor = script.others.get(0);
    List<Machine> fenced =
        script.cluster.getMachines().stream()
            .filter(other -> other != script.owner && other != survivor)
            .toList();
    script.addCut((senderId, receiverId) -> senderId == script.standby.postId);
    Request.Report report = script.workload.createReport(script.trackId, 200);
    script.cluster.submitRequests(script.owner, List.of(report));
    script.runUntil(
        "the standby shows the report",
        () ->
            script
                .standby
                .getProcess()
                .getPicture()
                .get(script.trackId)
                .observation()
                .equals(report.observation()));

    script.cluster.history.setLossPermitted(true);
    fenced.forEach(Machine::crashProcess);
    script.runForMillis(10_000);
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRoster(List.of(), false));
    script.runForMillis(20_000);

    assertThat(survivor.getProcess().getPicture().get(script.trackId).observation())
        .isEqualTo(report.observation());
  }

  @Test
  void forcedRecoveryMarksATrackAsUnconfirmedUntilItsNextReport() {
    ScriptedCluster script = ScriptedCluster.createLanGroups(standbyCount, standbyCount + 2);
    Machine survivor = script.others.get(0);
    script.saveReport(script.owner);
    script.runForMillis(1_000);
    script.isolateGroup();
    script.saveReport(script.owner);
    TrackState shown = script.standby.getProcess().getPicture().get(script.trackId);

    script.cluster.history.setLossPermitted(true);
    script.crashMembersExcept();
    script.runForMillis(10_000);
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of()));
    script.runForMillis(10_000);

    TrackState recovered = survivor.getProcess().getPicture().get(script.trackId);
    assertThat(recovered.observation().time()).isLessThan(shown.observation().time());
    assertThat(recovered.attributes().isUnconfirmed()).isTrue();
    script.saveReport(survivor);
    script.runForMillis(1_000);
    assertThat(survivor.getProcess().getPicture().get(script.trackId).attributes().isUnconfirmed())
        .isFalse();
  }
}
